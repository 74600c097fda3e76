# Slow uploads above the memory budget aborted each other

**Found by** the developers, with the fix of [a related bug](bug-tenant-share-aborts-uploads.md).

**Symptom.** At `--memory 256MiB`, four clients each repeated a put of 3 MiB on a slow link. None completed in 60 s, over HTTP, gRPC or the Go client.

**Cause.** A waiter for memory aborts every slow transfer. The aborted client repeats its request, waits, and so aborts its successor.

**Fix.** One slow upload at a time is exempt, for up to a minute. It returns up to 12.2 MiB of its grant, which covers the largest put, so it delays no waiter even if it has stalled.
An aborted gRPC upload now ends only its call, with `unavailable`, because its connection may carry the exempt one. The four puts then completed in 12 to 15 s, in one run for each protocol.

**Tests.** `TestSlowUploadsAboveTheBudgetComplete` and `TestAbortedGRPCUploadEndsWithoutItsConnection` fail without the fix. `TestStalledUploadBlocksNoWaiter` guards the exemption.

**Cost.** Each of a node's two budgets can be exceeded by one put.

**Left.** A larger batch keeps the rest of its grant, and is still aborted if a waiter needs that. Two slow batches that each need the whole budget therefore abort each other, as do uploads of over a minute.
Sparing such a batch would let one slow client block all large requests. `TestSlowBatchesThatEachNeedTheWholeBudgetComplete` is expected to fail.
