# A busy shard never promoted a distant learner

**Found by** an independent model, on real processes.

**Symptom.** At 2,000 puts a second and a round trip of 80 ms or more, a repair copied the shard again and again until the load ended.

**Cause.** A promotion needed a lag of at most 16 entries. A healthy learner trails by the rate times the round trip, and the controller took that constant lag for a stall.

**Fix.** A learner also qualifies if it syncs an applied entry within a round trip and 250 ms.
A transfer of the leadership keeps the limit in entries, because the shard serves nothing while its successor catches up.

**Cost.** If the new voter is needed for the majority at once, writes can wait for that long.

**Test.** `TestDistantLearnerOfABusyShardIsPromoted`.
