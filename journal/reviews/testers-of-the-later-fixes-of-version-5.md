# Testers of the later fixes of cluster version 5

Each tester was an independent model with one narrow part, for 25 to 55 minutes, on real processes. The finds are described in `bugs`.

| Build | Part | Finds | What held |
| --- | --- | --- | --- |
| `3ccad412` | The speed changes of the core, with power losses | None | 7.8 million acknowledged writes under 199 power cuts, with 7,251 Raft snapshots and 1,722 merges; 31,000 imports |
| `3ccad412` | Clients and proxies with full resources | Four: memory, two suppressions of unrelated calls, and wrong advice | 274,154 writes under shedding; 76,857 through both proxies; none of 11,181 abandoned gRPC puts was applied |
| `3ccad412` | The upgrade beside other procedures | Four, among them a lost backup and a mixture of two rollbacks | 440,000 writes, 212 rollbacks, 245 restores of tenants and 244 billing rounds through 116 restarts |
| Fixes | Declarations, clocks, locks and memory | One regression | 28 interrupted declarations; 18 nodes with clock errors; 464,000 writes |
| Fixes | Tokens, quotas, handshakes and the full catalog | Six: five regressions and a gap | 15,000 checks of tokens across checkpoints; 14,000 refusals of a full tenant |
| Fixes | Hung reads, Raft snapshots and pacing | Six regressions | 442,525 writes with full disks, power losses and 68 hung reads |
| The fixes of those | Also the throughput under overload | Four: three regressions or remainders, and an older outage. One is only reduced | 31 swaps of volumes; restores beside the released build |
| The last fixes | Also a recorded history | Four: an older [loss](../bugs/delayed-attempt-of-a-repeat-applies-again.md) that is fixed except on full disks, and three regressions, of which one is fixed | 613,000 writes had no other violation |
| The fix of that loss | | One remainder, which is fixed | 255,625 writes under 74 faults; six kinds of write across splits, a merge and crashes |

None of the fixes' regressions lost a write or gave a wrong read. Most came from a fix that added a mechanism for a minor known issue: the hung read's silence, the queue of an owner's handshakes, the pacing of backlogs and the catalog's floor.
The reviewer of the changed tests found three more bugs in the simulator, of which one is open.

**Not tried.** A real cgroup limit, hung reads of the Raft log, `rebuild` during a delegated copy, a partition across a checkpoint of the tokens, and power loss beside the released build.
**Not isolated then.** An idle node with 8 MiB free exited after 3 minutes, as its log grew by about 40 KiB/s ([since fixed](../bugs/idle-log-exhausts-disk.md)). Gets of 1 to 4 MB from 2,000 callers collapsed erratically, which was [fixed later](../bugs/large-gets-collapse.md). A tenant's `usage` failed for two minutes while its own load saturated the cluster, which [did not repeat](../measurements/cost-of-the-fixes-of-version-5.md#the-overload-after-its-fix).

## Changed tests

An independent model compared each with its earlier form, by reading and with mutants. The six weaker ones are strict again.

| Test or harness | Change | Verdict |
| --- | --- | --- |
| `TestDriftingRangeSpreadsWithinTenSeconds` | Its nodes report 8 ms of CPU time for each write. The old conditions keep only the limit on the mean | **Weaker.** The old premise was wrong, since equally slow nodes do not count as busy. The new test guards the fix: 3 of 60 seeds miss the limit without it, and none with it. But it passes only with enough load: at 7, 8 and 10 ms, and not at 3, 4 or 5. **The fix also made the old conditions worse:** 26 of 60 seeds miss the limit instead of 12, and the mean share rose from 49 to 63%. Both changes were reverted |
| `chaos`, the lasting outage | A repair now precedes the comparison of the replicas | **Weaker,** by reading. The repair discards the failed node's replicas, so one that the faults had damaged is never compared. It now also compares before the outage |
| `chaos`, the wait for a merge | 15 s instead of 3 s | **Weaker.** Waiting for the outcome is right, but these runs no longer require any merge within 3 s. One is required again, without the race detector |
| `chaos`, the redraws | A refused transfer, split or merge is drawn again | Accepted. A refusal beside a faulty node is correct, and more changes now overlap faults. The repeats after the recovery, the extra time and the extra cores are gone. A product that refuses most attempts passes more easily |
| `chaos`, `--repair-delay 10s` | It was a minute | As strict. The recovery's limit of two minutes already exceeded the old delay |
| `chaos`, the probe's first attempts | Every repeated transaction names one | Accepted. A late request needs it, by the documented contract, and repeats are no longer skipped near the retention. Repeats without one are left to the simulator |
| `chaos`, restores, activity and the final scans | All tenants are restored, and activity is counted before the recovery | Stricter |
| The simulator's check of T4 | It omits a delayed first attempt whose retry reached another shard | **Slightly weaker,** with a correct argument. A write that applies twice gets a new timestamp, so this check never caught that. But the exemption accepts any timestamp, even if the retry was not applied. It now requires T4 on that shard. With it 160 seeds passed, of which two used the exemption |
| `TestFloodWithATenantTokenFailsNoOtherRequest`, new here | After a failure, each range deletion got a prefix of its own | **A lighter flood.** The first one is back, and accepts its refusals. The other floods are stricter |
| `TestHungReadCountsAsAStall` | It blocks a file instead of a task of the pool | Stricter, and the argument holds: the old test read nothing, so it required that any long task counts as a stall. It fails if reads are not timed. After this review it followed the redesign, and requires a degraded node instead of a silent one |
| `TestRevokedTokensLeaveTheCatalog` | Cluster version 5, creations as the clients send them, and stopped nodes | Stricter, with the same count and two more limits. It fails if creations are not deleted. Tokens of earlier releases stay, as the manual says |
| The token tests' catalog and generated logs | Transactions, deleted keys, and both kinds of creation | As strict |
| `TestHandshakesOfALargeFleetAreLimited` | The mark is gone, and it calls the new entry point | Stricter. It fails without the owner's queue. Another test fails if connections bypass that queue |
| `TestFirstRequestWaitsAboveTheRateOfItsOwner` | It uses a shared address | As strict. It fails without the delay |
| `TestCatalogRefusesAdditionsWithoutSpaceForDeletes`, new here | An operator's snapshot must succeed, and a token's entry is a transaction | It follows the product. The refusal of a tenant's snapshot moved to `TestFullCatalogRefusesOnlyTheSnapshotsOfTenantsTokens`, which fails without it |
| `TestEntryWithoutDataKeepsAFullFollowerCurrent`, new here | One assertion is inverted | It follows a fix that was undone. The exit of such a follower is a known issue |
| `TestEveryKindOfWriteMeetsEveryLimit`, new here | The removal of the quota is repeated | Accepted. The first attempt gets the new `disk_full` of the catalog, just after the disks have space again |
| `TestExpiryEndsOpenConnectionsAndWatches` | 1 ms instead of 1 s, against a second put | Stricter, but only nominally 1 ms: it passes if tokens expire 500 ms early, and fails at 3 s. `TestTokenExpiresByTheTimestampOfItsCreation` fails at 20 ms |
| `TestBackupSeeds` | It pauses the balancing only with a tiny split size | Stricter. No check follows the new return |
| `TestRow05LateTransferLeavesNoStaleLease` and its register | Lease reads, a clock step, and a transfer back | Stricter. It fails if every lease is valid, and passed three runs |
| `TestLateAdditionOfARetiredNodeLosesNoWrite` | The responses to the leader's calls are lost | As strict. That only secures the precondition, which is still asserted |
| `X2-stalled-claim` | A prepare is added, and another message is expected | As strict. The removal prints that message |
| The scenarios and seeds | A second run ingests every Raft snapshot | Stricter |
| The tests of backpressure and rate limits | Their refusals are marked | As strict. The store's tests now require that mark |
| The other tests that lost a mark: approvers, clock samples, jitter, quotas, slow locks and the slow link | Same limits, and some have more faults | Stricter |
| `model/declaration.pml` | Rolled-back approvers | Stricter, but only for a disk from before the reservation |
| Other fixtures | Stubs, renames and extracted functions | As strict |
| `TestATimedOutRequestIsLogged` | The line has the response's code, instead of `unavailable` | Accepted, and the inferred cause occurs: 1 of 225 runs got the documented `ceiling_exhausted`, with its line. The rate limit cannot omit that line, since the shards' lines have another bucket. The router's tests fail if a plain timeout gets that code |
| `TestResumedNodeDelaysTheRequestsInItsSockets` | It waits until the process has stopped | As strict. That only secures the precondition, and the pause still lasts 2 s |
| `TestHungReadCountsAsAStall`, after the redesign | The step that stops a peer is gone, and `IsDiskStalled` is not checked | **Slightly weaker.** That step is implied, since the node is never silent now. But it passed if the disk still counted as stalled. `TestHungReadRefusesOnlyFollowerReadsUntilItReturns` fails then |
| `TestDelayedCreationRestoresNoDeletedToken` | A repeated revocation of a deleted token must fail | It follows the product and its manual, and fails without the fix. `TestRemovedTokenStaysRevokedOnALaggingNode` still requires the success before the deletion |
| `TestTokenOfADeletedTenantIsRevokedOnceNothingIsReadable` | A snapshot from before the creation | Stricter. That case fails without its fix |
| `TestDelayedAttemptOfAnAnsweredRepeatIsNotApplied` | The mark is gone | Stricter |
| `model/late_attempt.pml` | A process for repeats | Stricter. The three earlier mutants still fail their own assertion, and the new one fails the new assertion |
| The restorations in `chaos`, of T4 and of the drifting range | As described above | By reading, the first two only add conditions. The last test equals its form before the reverted fix |
| The test networks of `consensus` and `store` | Heartbeats carry the sync latency, or a degradation | As strict. No earlier test sets either |

## Tests without their fixes

An independent model undid each fix, and tried further mutants of some.

| Test | Without its fix | Change |
| --- | --- | --- |
| `TestNewDirectoryIsAdvisedOnlyIfTheBaseIsLost` | **It passed,** since it called only the new function | It runs a whole export, and fails without the fix, with the wrong timestamp, or with a leaked snapshot |
| `TestPacedFetchesStartOnceANeededBacklogWaitsForTheirGrants` | It fails, but passed if the fetches were dropped | The fetch must run once |
| `TestNodeWithAHungReadRefusesFollowerReads` | It fails, but passed if follower reads were always refused | `TestHungReadRefusesOnlyFollowerReadsUntilItReturns` fails then |
| `TestHungReadCountsAsAStall` | It fails without the timing or the degradation, with the silence, and with the growing latency | |
| `TestSlowReadsAreNoStall` | It fails if consecutive reads count as one | |
| `TestAbortEndsOnlyTheLocalCallsInProgress` | It fails. By reading, no test covers the node's call of the abort | |
| `TestPassedTimeBesideALeaderOfThePreviousRelease`, `TestLockExcludesThePreviousRelease`, `TestLargeReadThatCannotWaitForMemoryIsShed`, `TestIdleTransferOfADegradedSenderDefersNoOther`, `TestShortageOfMemorySuppressesNoOtherRequest` and `TestShedTransactionSuppressesNoPutOfItsPrimaryShard` | Each fails | |
