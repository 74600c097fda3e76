# A stuck lock stops the cleanup of its whole shard (open)

Found by an independent model: while a primary shard had no majority, the watermark of a healthy shard stood 35 s behind, for all of its tenants.

**Cause.** The watermark stays below every write lock (X4), because the lock may still become a version there.

**Not built.** The watermark could pass a stalled lock. Its resolution would then store a version below the watermark, which the sweep of changed keys misses, and a watch of those keys would end with `below_watermark` instead of waiting.
A second reading found more that assumes that no version arrives below the watermark, including sweep steps that are planned on one view and committed later. Holds cannot stand in for the lock, since each keeps one timestamp and permits no poll.
A safe design needs a watermark for each tenant in the replicated state. The bug only delays cleanup, and only while another shard has no majority.

**Test.** `TestStuckLockStopsNoCleanupOfOtherKeys`, which is expected to fail.
