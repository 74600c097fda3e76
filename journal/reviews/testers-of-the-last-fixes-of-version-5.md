# Testers of the last fixes of cluster version 5

Each tester was an independent model with one narrow part, for 20 to 45 minutes, on real processes. The finds are described in `bugs`.

| Build | Part | Finds | What held |
| --- | --- | --- | --- |
| `7824e6b9` | Repeated and late writes | Two: a [loss](../bugs/delayed-attempt-of-a-repeat-applies-again.md) after the repeat of an idle client, and one that is not a bug. One of its leads was a wrong answer | 83,000 late attempts under 202 faults; 293,427 recorded writes; markers across a merge, Raft snapshots, a rebuild and a rollback |
| `7824e6b9` | Long operations of the clients across a change | Five, all in `4d6a9338` too: the timestamp of `tenant_deleted`, a hang after a fork, a rotation during a batch, and two beside a silent node | 302,000 writes, 440,000 events and 8,971 expiries under faults and 820 splits |
| `7824e6b9` | Interrupted and overlapping procedures | Three restores that failed, of which one was a regression | 250 exports of snapshots, 55 restores, 15 rebuilds during copies, 14 interrupted upgrades and 8,000 revocations |
| Fixes | The smaller log, and the fence of a repeat | Two regressions: starved deletes, and a voter that stayed behind | 216,978 writes on full disks with power losses; 42 late attempts behind a fence |
| Fixes | Hung reads, pacing and the smaller log | That voter again, a transfer to a full node, and a remainder of the pacing | Transfers beside full, slow and delayed peers |
| Fixes | The Go client under overload | Two regressions: a standing send queue, and gets of values with a TTL | 300,000 checked reads; 15,000 calls with cancellations and resets |
| Fixes | A restore's downloads | Two regressions, and a slow node that kept its task | 100 interrupted restores with 65,000 broken responses were exact |
| Fixes | The Python and Node.js clients | Two regressions, of failover and of a signal during a fork, and an older deadlock of `close` | 238,200 writes through resets and 105 rotations; 36 watches of deleted tenants |
| The fixes of those | The copy in the smaller log | One regression that stopped two nodes, and one remainder | 14 rounds of kills and power losses; 52 restores with a failure at the publication |
| The third fixes | The bounded copy, and the send queue | The catalog's share, which is fixed, and an older exit in a flush, which is open | 16,994 puts through 53 fills, 22 kills and 35 power losses |
| The third fixes | The clients' signals and failover, and a restore's retries | A section that was called damaged, and four in Python: three with forks, and one under eventlet | Failover at short timeouts; 3,500 signal handlers; 12 restores with up to 70% of the responses cut |

The CI found a [wrong answer of a resumed restore](../bugs/resumed-restore-denies-its-tenant.md), and reading found a [fence that stopped a full shard](../bugs/rollback-fence-stops-a-full-shard.md). Four of the testers' side observations were bugs too: unconfirmed revocations, a waiting rebuild and two errors without a cause.
None of the regressions lost a write or gave a wrong read. The smaller log took three attempts: the first kept nothing for a peer, the second too much, and the third keeps a fixed amount.

**Not tried.** A real cgroup limit, a backup of version 5 in the released build, hung reads during a merge, and the growth of a volume under a running node.

## Changed tests

An independent model compared each change from `7824e6b9` to `5bff31f3` with its earlier form, by reading and with mutants. The two weaker ones are strict again.

| Test | Change | Verdict |
| --- | --- | --- |
| `TestLargeReadThatCannotWaitForMemoryIsShed` | The get has a timeout of 60 s, and the refusal must also have `IsLargeRead`. | **It is weaker.** The server now also sheds a read whose wait has timed out, so the test no longer tells that from a refusal at once. A mutant of `startWait` that waits without memory for its goroutine fails at `7824e6b9`, but passes now, after 54 s. It now requires that no wait began, and the mutant fails again. |
| `TestLeaderWithAHungReadTransfersBesideSlowDisks` | It lost its mark, and both cases now set `HasHungRead`. | **It is weaker in one case.** The case with fast disks covered the transfer without `HasHungRead`, which cluster version 4 still uses. A mutant that never calls `shedLeadership` fails at `7824e6b9`, but now passes the whole package. Other packages were not run with it. The case is restored, and the mutant fails again. The case with slow disks is as strict as before, but holds only from cluster version 5. |
| `TestShedLargeGetSuppressesNoGetOfAnotherKey` | It lost its mark, and its refusal has `IsLargeRead`. It repeats the check for many keys, and requires that the large get is paced. | It is stricter. The server's test requires the same flag, so the refusal is still the real one. |
| `TestLateAttemptOfARepeatOnAFullDiskIsRefused` | It lost its mark, covers two shards too, and requires `stale_attempt`. | It is stricter. `exhaustDisks` leaves the same free space as before. |
| `TestFullCatalogRefusesRepeatedChangesOfARetention` | It lost its mark. | It is as strict, since its loop and assertion are unchanged. The new, marked `TestFullCatalogRefusesRepeatedSnapshotsOfAnOperator` records the remaining gap. |
| `TestNewDirectoryIsAdvisedOnlyIfTheBaseIsLost` | It runs `ExportChanges` instead of one helper function, and requires that no snapshot remains. | It is stricter. The mutants that always and never advise a new directory both fail. |
| `TestLogMatchesModel` | Two of five truncations use smaller segments. | It covers more states, and its assertions are unchanged. Those truncations ignore the kept size, but the others still use it. The mutants that ignore the limit, omit the sync or leave the index unmoved all fail. |
| `TestPacedFetchesStartOnceANeededBacklogWaitsForTheirGrants` | It also requires that the fetch runs once. | It is stricter. |
| `TestHungReadCountsAsAStall` | It also checks `HasHungRead` at cluster versions 4 and 5. | It is stricter. The final checks of the recovery now run at version 5. |
| `TestEntryHasTheFloorOfItsLargestWrite` | It has two more rows, for fences. | It is stricter. |
| `delayAttemptOfRepeat` in `sim` | Its wait moved to `waitForWatermark`. | It is as strict, since the condition is the same. |
| `TestRepeatFenceOutlastsSplitsMergesAndRestarts` | It is new in this range. `a9fa7888` made it wait with a get instead of a repeat. | It is stricter than its first version, whose repeats left a marker that could stand in for the fence. |
| `TestGetBehindAWaitingReadCopiesItsValueOnlyOnce` | It is new in this range. `14866b0a` gave its gets a timeout of 60 s. | It is as strict, since every get must succeed, and the count of copies is exact. |
| `countLiveKeys` in `chaos` | It scans all tenants at once instead of 16 at a time. | It is as strict. It still needs a complete scan of every tenant, and no fault, load or assertion changed. The scans now add a larger burst of reads to a run. |
| `model/late_attempt.pml` and `model/check.sh` | A repeat may raise a fence instead of leaving a marker, and the assertion accepts a fence. There are two more mutants. | It is as strict, since the runs without a fence remain. The model passes, and all six mutants fail, including `NO_REPEAT_MARKER`. |
| `sendHeartbeat` in the fixture of `consensus` | Heartbeats carry `IsDegraded`, `HasHungRead` and `DiskFull`. | It is closer to the real store. Only the tests of hung reads set those conditions. |
| `queueingNode` in `router` | It has `speedup` and `isLargeRead`. | It is as strict, since their zero values keep the old behavior. |
| `storeFixture` in `store` | A test can raise the cluster version to 5. | It is as strict, since the default is still 4. |
| `linkFixture` in `bulk` | A test can intercept requests. | It is as strict, since nothing is intercepted by default. |
| `startNode` in `core` | It records the engine. | It is as strict, since the callback only stores a pointer. |
| `checkConfig` in `node` | Its defaults moved to `makeDefaultConfig`. | It is as strict, since the values are the same. |
| `TestMain` in `node` | The test executable can act as a node's exit observer. | It is as strict, since only that exact argument list skips the tests. |
| `runConformanceSuite` in `test/clients` | It has three more checks, and a fourth for Python. | It is stricter. |
| The table of safeguards | It has two more rows, for the fences in splits and merges. | It is stricter. |
