# Review of the tests that changed with watches, bulk writes and full disks

By an independent model, which had written none of the changes. It read each test, safeguard, model, checker rule and row of the known issues that was changed or deleted after `b20fb212`,
and three earlier changes. It then broke the code that new or changed tests guard. The review also found that [a full disk was no longer freed](../bugs/deep-level-0-keeps-a-disk-full.md), which is fixed.

## Weaker, and restored

| Change | Now |
| --- | --- |
| The tests of `bulk` on a slow link sent only bulk writes. Before `cluster upgrade` the client still sends single puts | The five tests that write run with both |
| The simulator's exemption for a rebuild covered every watch that began below the floor, and every initial scan. It would have hidden a watch that continued across lost writes | A watch is excused like any other read, only below the floor. 120 seeds of each kind of rebuild pass. No mutant was run against this rule |
| Two waits in the tests of pending small values ended at a cancellation. A compaction without space now fails instead | They wait until no compaction runs, and until the space is free |
| `splitBatches` keeps the deletion of a record and its remainder together, which is right. But one run of the model test passed with a sweep that separated them | `TestInterruptedSweepKeepsTheRemainderOfARecord` fails with that sweep |
| `TestLargestGRPCBatchesStayWithinMemory` would have passed without any load | It requires that batches are served |
| `TestSeeds` did not require any event of a watch or any range deletion | It does |

## Not shown to be as strict

| Change | What is known |
| --- | --- |
| `TestLargestGRPCBatchesStayWithinMemory` has a retention of 5 s | The change is needed, since the default keeps more than a test's disk holds, and the [earlier build fails the new form](../decisions/reads-of-large-values.md#the-largest-grpc-batches). It peaked at 226 MiB in 754 batches. With the default retention, a run that was stopped after 65 batches peaked at 202 MiB. Five minutes of that were not run |
| `heap_test.go` went with its gate | The remaining `collectIfAboveLimit` has no test of its own. It showed an effect only with `GOMAXPROCS=32` |

## As strict

| Change | Why |
| --- | --- |
| `tryUpload` | It now runs the product's `ReadUpload`. Tests fail without the abort of a stalled upload, and one without the reserve |
| `FillQueue`, `TestAccountCoversBothProtocols` | The queue is filled to its last byte, and the same calls must be served or refused |
| `TestCompactionWaitsForFreeSpace`, `TestCompactionWithoutSpaceFailsAndCanBeRepeated` | Both fail if a compaction ignores the free space |
| `TestFullDiskFreesTablesThatWereWrittenWithMoreSpace` | It checks the freed bytes instead of an estimate, and fails if compactions stop at the floor of replication. The deleted test of that estimate went with its code |
| `TestFlushWaitsForTheSpaceOfACompactionsOutput` | It fails without the wait |
| `TestOversizedGroupRefusesPutsUntilKeysAreDeleted` | It fills the group exactly, and no longer pauses before the put that follows a delete. Two tests of imports enlarge their value, because a full group now accepts an overwrite of equal size |
| `TestPutsOfALeaderDoNotExhaustItsDisk` | It is unchanged, and fails with seed 3 if puts do not queue |
| `TestStarvedNodesWith4000ShardsServeAfterARollingRestart` | It is unchanged and still marked. Its row names the quotas at which it now fails |
| `linkConnection.Write` | It skips only a sleep of zero, and still reports a closed link |
| `FuzzDecodeCursor` | It keeps its round trip, and adds partitions. The check of the query moved out of the decoder, and has its own tests |
| The interval of rounds is tested with a latency of 0.5 ms instead of 1 | The maximum is now 0.5 ms, so the old case could not tell the rule from the maximum |
| The checker's rules, and `watch.pml` | Each new exception applies only to watches. No existing model changed |
| The safeguards `cursor-checksum` and `A3-measurement-after-delete` | Their mechanisms were replaced. `W3-lineage` and `A3-size-after-delete` have the same tests and messages |
| `TestFullDiskRefusesOnlyBatchesWithAPut` leaves 6 MiB of a reserve of 10, instead of nothing | A delete without any free space is now [refused on purpose](../bugs/deletes-exhaust-full-disks.md). The test still fails if every full disk refuses deletes |
| The test of the limiter of snapshot lists | Only its fixture changed |
| The Raft log's model expects an error from `Close` after a failed sync of a spare | It is still an equality, and a log that has failed must report that |
| The sole voter's test waits for the saved address | That establishes the precondition without which the test passed with no safeguard |

Seven rows left the known issues. Their tests keep their assertions, and only the one above has another workload.

**`failedSeeds`.** New actions change what each seed does, as any change of the code does. That loses no check: each product bug in the list names a scenario, all of which exist, and no safeguard relies on a seed.

## Mutants of new tests

Each of these failed its test. The end-to-end tests ran with several unrelated mutants in one build, and each failure named its own.

| Area | Mutants |
| --- | --- |
| Uploads | No lending; no reclaiming; three wrong rules for it; a lender that keeps its turn as the oversized request; unbounded passing of the largest request; no debt for large values; a batch that never counts as started |
| `ratelimit` | A refusal takes a token; no bucket is removed; all are removed |
| Changes in `mvcc` | No filter; an interval that is off by one; unbounded pages; a resumption that is off by one; an older view that uses or adds a checksum; no reuse of checksums |
| Watches | No saved cursor; an overwritten partition; an empty cursor accepted; a stop that waits for a consumer; no error after a cancellation; no check of lineages; no check of a revocation; no check of the role for all tenants; a proxy that buffers; the [four fixes for first users](../bugs/watch-first-users.md) reverted |
| Loads and range deletion | No splits; no check of the order of keys, in the index and in a section; no check of a changed file; a later write deleted; a deletion that ends at a shard's end |
| Replicas | A fill after a write; a cached value without a copy; a fetch that resumes no append; a deferred shard out of order; deferred writes without a wake-up; no snapshot for a needed follower |
| Others | No wait for a returning zone; no delay of bulk writes; no limit on the deletes of a full disk |

One mutant survived: a slow oversized upload resumed while another oversized request ran. `TestOversizedUploadResumesOnlyAfterTheOneThatUsedItsMemory` now fails with it.
The simulator's tests of watches were left to their safeguards. No mutant was run for `TestTenantTokenWatchesNoOtherTenantOfItsName`, `CallAll` or the local calls.

## Code

The fetch of evicted entries, the worker's write rounds, the message budget, the tick pacer, the cache of newest versions and the sweep showed no bug that loses data, answers wrongly or hangs.
By reading, a peer that is alive but answers no probe slows the timers of idle shards to 64 a second on each worker. Shards with a request bypass that.

The repeated lines in the new code are generated code, imports, tables and a few lines of set-up.
