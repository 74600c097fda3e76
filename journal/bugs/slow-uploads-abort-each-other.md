# Slow uploads above the memory budget aborted each other

**Found by** the developers, with the fix of [a related bug](tenant-share-aborts-uploads.md).

**Symptom.** At `--memory 256MiB`, four clients each repeated a put of 3 MiB on a slow link. None completed in 60 s, over HTTP, gRPC or the Go client.

**Cause.** A waiter for memory aborts every slow transfer. The aborted client repeats its request, waits, and so aborts its successor.

**Fix.** One slow upload at a time is exempt, for up to a minute. It returns up to 12.2 MiB of its grant, which covers the largest put, so it delays no waiter even if it has stalled.
An aborted gRPC upload now ends only its call, with `unavailable`, because its connection may carry the exempt one. The four puts then completed in 12 to 15 s, in one run for each protocol.

**Tests.** `TestSlowUploadsAboveTheBudgetComplete` and `TestAbortedGRPCUploadEndsWithoutItsConnection` fail without the fix. `TestStalledUploadBlocksNoWaiter` guards the exemption.

**Cost.** Each of a node's two budgets can be exceeded by one put.

## Batches, and the slowest upload

An independent model that tested the fix found the second case. Each figure is one run at `--memory 256MiB`.

| Case | Cause | Fix | Completed before, and after |
| --- | --- | --- | --- |
| Two HTTP clients repeat batches of 8 MiB at 1,000 KiB/s for 45 s | A batch keeps most of its grant, so the other's repeat aborted it | The requests of a tenant whose last batch was slow wait outside the queue for a batch that will arrive within a minute | One tenant: 0 and 9. Two tenants, beside a fast third whose 2 batches succeeded in both runs: 0 and 6 |
| Four clients put at 1,000 KiB/s for 20 s, beside one at 20 KiB/s | The slowest held the exemption for its minute | An upload that will arrive within a minute replaces one that will not. Until then that one may continue for 10 minutes | HTTP: 1 and 15. gRPC: 1 and 12 |

Sparing a slow batch from every waiter was rejected, because one tenant could then block the batches of all others.

**Tests.** `TestSlowBatchesThatEachNeedTheWholeBudgetComplete`, `TestSlowestUploadYieldsItsExemption` and `TestUploadsOfOverAMinuteComplete` fail without the fix. `TestSlowBatchesBlockNoOtherTenant` guards it.

**Cost.** A fast batch can wait up to a minute for a slow one, and get `overloaded`, if its tenant also has a slow client. The tenant's other large requests queue behind it.
Longer deferrals were [another bug](deferral-renews-itself.md).

**Limits.** Batches above 4 MiB that each take over a minute, which HTTP never permits, still abort each other if only one fits. Marked: `TestBatchesOfOverAMinuteThatEachNeedTheWholeBudgetComplete`.
The rate is that of the connection, so other gRPC calls on it make an upload seem faster.
