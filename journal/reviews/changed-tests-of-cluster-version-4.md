# Review of the tests that changed for cluster version 4

By an independent model, which had written none of the changes. It read each test, harness, checker rule and simulator invariant that was changed or deleted between `b6f5f55` and `1c54946f`,
and the test of each row that left the known issues. Where a test looked weaker, it ran the earlier form against today's code. Most changes are renames or added messages, and are not listed.
Of the renames after `13da73a`, it read only the lines that changed more than names and strings.

## Weaker, and the product fails the strict form

The first four became known issues, each with a test that is expected to fail. The second, and most of the first, [were then fixed](../bugs/slow-transfers-fill-a-queue.md).

| Change | What the strict form shows |
| --- | --- |
| `TestSlowBatchesBlockNoOtherTenant`, `TestStalledUploadBlocksNoWaiter` and `TestStalledDownloadsBlockNoWaiter` were deleted, and the waiters of the new tests had 10 s instead of the default 5 | A regression. An owner that holds nothing may take all that is free, so two owners fill a pool, and progress protects them. On one real node with `--memory 256MiB`, two tenants each put 4 MB at 200 KB/s. A third tenant's three puts of 200 KB all got 429 after 4.5 s. On `b6f5f55` they took 950, 3 and 6 ms, and both slow puts completed too. Without the slow puts, both builds took under 15 ms. Stalled transfers end after 5 s, which is just too late for a waiter with the default timeout |
| `TestUnsentGRPCListsLimitOnlyTheirConnection` was deleted | A regression. The rule for connections covers only small responses. One connection with unread lists gets the list of another connection refused |
| `TestCompactionsOfPendingSmallValuesStayWithinTheFreeSpace` waits for a cancellation, where it waited for the compactions to end | The earlier wait had not ended after 90 s: the compaction is cancelled every second or two. That alone is right, since the old versions are still live. But the sweep that would free them writes without a check, and exhausted the disk in 6 of 6 runs, with tables of 15.1 MB on 15.2 MB. `TestSweepFreesADiskThatSmallValuesHaveFilled` shows it in the engine. It was not tried on real volumes, whose reserve is larger. The changed test itself also exceeded the capacity in 1 of 116 runs on a loaded host, and in 1 of 3 others. That was not traced |
| `TestLargestGRPCBatchesStayWithinMemory` ran for 1 minute instead of 5 when its mark was removed | It has 5 minutes again. Batches of 28 MiB took a node with `--memory 256MiB` to 285 MiB after about 4 minutes, against a limit of 281. That is one run, on three cores that a second cluster shared, so a run may also stay below |
| Three rows about TLS handshakes left, and their failing assertions were deleted | Nothing was fixed. The manual states them as limits of the design |
| `TestOverloadedNodeCompletesSomeBatchesAndRefusesTheOthers` expects 4, 4 and 3 applied writes, instead of 4, 4 and 0 | [Given up on purpose](../decisions/admission-queue.md). The API never promised that the writes of a batch fail together |
| `TestNodeOfTwoIsRolledBackOnlyTogetherWithItsPeer` and `TestEitherNodeOfTwoRefusesADirectoryWithoutAWitnessedSync` became `TestRollbackOfTheFirstOfTwoNodesIsAConsistentRestore` | [Given up on purpose](../decisions/unreplicated-clusters.md). After a reboot, the first node of two now serves from an older copy of any age, where it exited. The row about a copy from the last second left because that detection is gone. The guarantees exclude this rollback, as they did before |

## Weaker, and restored

| Change | Now |
| --- | --- |
| The checker dropped each keyed write by name with `invalid_argument`, if its tenant was deleted at any time | It drops one only if the tenant has a predecessor, or its deletion may have begun before the write returned. Two rule tests cover a refusal before the deletion, and a read of a refused write. In a tenant with a predecessor, a wrong refusal by name still passes, because the history has no error messages |
| The simulator extended its deadline if a holdover was awaited at any poll | The old rule was wrong: in seed 1200549 the holdover ended 0.7 s before the deadline. But the new one also excused a wait that had ended a minute earlier. Only one within the last 12 s counts now. At `f68f20c` that seed fails with the old rule, and passes with this one |
| The largest HTTP and gRPC batches had 7 writes instead of 10 and 15 | Both sizes run. The larger ones are refused now, and stay within the memory: 165 MiB over gRPC |
| Slow uploads of 20 s took 10 s. The fast batch no longer followed a slow one of its tenant. 32 slow gRPC connections were 8 | All three have their earlier form again, with the default timeout |
| Nothing tested that pings are no progress of a transfer | `TestOnlyDataFramesKeepATransferOpen` |
| A compaction had an eighth of the reserve instead of a twelfth | A twelfth |
| The test of a replaced founder only read after the reboot | It puts again |
| With the mixed clusters of `11d02b0` went its clients, its restore of later backups, and its refusal of an upgraded directory | All three still pass, and are part of `TestUpgradeWithAFullStop` |

## As strict

| Change | Why |
| --- | --- |
| `TestSnapshotOfAFrozenReplicaKeepsLaterWrites` prevents a handoff by a drain instead of a slow disk | A slow disk no longer prevents it. The test still catches the removal of `S2-state-only-snapshot` |
| Known failures 1, 5, 10 and 13 pause the balancing | It could move the chosen leader before the fault. Repairs and drains still run, and the assertions are the same |
| Tests of Raft snapshots have `--log-retention 0s`, and most simulations a retention of 0 | They would otherwise get no snapshot. The default runs in the black-box test and `chaos`, and a minute in half of `TestSeedsWithAFullDisk` |
| `TestSeeds` no longer requires a `disk_full` | Its 35 full disks refused no put, because one full follower no longer does. `TestSeedsWithAFullDisk` fills two, and requires the refusal, though in 8 seeds instead of 200 |
| `TestScanSinceDetectsARollback` uses a cursor | Stricter: it requires `history_changed` on four interfaces. `unchecked_since` still omits undone writes, as its name and the manual say |
| A repeat by name, the multi-get's order, the outlier of three clocks, slow successors, full followers, forwarded requests, bursts of batches, two floods, the removed node's address, a purged tenant's space, a shard's size | The marks are gone, with the same or stricter assertions. The catch-up of 4,000 shards has 30 s instead of 2 minutes |
| Stalled learners | One deadline replaces the rules on health. A learner that cannot be promoted now leaves 20 s after its copy, where an unhealthy one left at once and others after 10 minutes |
| Tokens without a catalog, a weak ETag, an unmarked import, a lowered retention, IDs after a restart | Each follows a documented change, and also asserts the new rule |
| Safeguards | All 240 remain, and 13 were added. Generic expected messages became specific ones |
| `-short` omits tests and three quarters of the scenarios | Only the README's command has it. The stages `test` and `race` do not |

## Gone with their mode

The exemptions and deferrals of slow transfers, the response backlogs, the hashed tenant table, the floors of each kind of backlog and import, the pinned blob file rewrites,
the second node's shards and its exchange each second, and the paths for peers below cluster version 3. Each mechanism that replaced one has tests of its own.

## The CI

`.ci/run` has every stage of the earlier script: the linter and `go vet`, the tests of all modules, the models, the safeguards, the race detector and the release. It takes the tests from each binary, and requires a verdict on each.
It exited with 1, and named the job, for an injected failing subtest, a panic, a compile error and a data race. Three differences remain:

- `TestTwoIsolatedNodesNeverVerifyEachOther` no longer runs under the detector. Its subtests share nothing, and start no goroutine.
- Most tests have one core without the detector, and two with it, instead of a share of eight. Fewer interleavings occur.
- Each test has a process of its own, so state that one test leaves to the next shows only in the README's command.
