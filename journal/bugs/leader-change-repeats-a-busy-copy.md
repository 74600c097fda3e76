# A change of leader repeated the copy of a shard that takes writes

**Found by** an independent model, on real processes.

**Symptom.** A shard of 280 MiB took 3,000 puts a second, and its leadership moved once during each copy. After three complete copies, its replica had not moved.

**Cause.** Only the leader kept its log for a learner. The next leader had truncated the entries after the snapshot, so the [finished copy](leader-change-restarts-copy.md) was useless.

**Fix.** Every voter keeps its log while its shard has a live learner, within the limit for slow followers. Doing that only on followers failed the test, because a new leader does not yet know what the learner has.

**Cost.** During a copy, the logs of two more nodes can grow to that limit.

**Test.** `TestCopyOfABusyShardOutlastsAChangeOfLeader`.
