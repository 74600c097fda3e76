# A redirected atomic batch was refused by its own charge

Found by an independent model that tested [the fix of the rate limit](atomic-batch-rate-limit.md). After a split, an idle tenant's batch was `overloaded`, and so were its gets for 9 s.

**Cause.** The node took the batch's tokens before it knew whether it serves the shard, so the next attempt met the deficit of the first.

**Fix.** A redirect or a stale attempt returns the batch's tokens and demand.

**Test.** `TestRedirectedBatchIsNotCharged`.

**Cost.** None.
