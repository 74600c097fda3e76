# A stuck lock stops the cleanup of its whole shard (open)

Found by an independent model: while a primary shard had no majority, the watermark of a healthy shard stood 35 s behind, for all of its tenants.

**Cause.** The watermark stays below every write lock (X4), because the lock may still become a version there.

**Not built.** The watermark could pass a stalled lock. Its resolution would then store a version below the watermark, which the sweep of changed keys misses, and a watch of those keys would end with `below_watermark` instead of waiting. That needs a change of `model/transaction.pml` first.

**Test.** `TestStuckLockStopsNoCleanupOfOtherKeys`, which is expected to fail.
