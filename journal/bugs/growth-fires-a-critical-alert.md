# Adding nodes fired `DriftproofShardsUnavailable`

**Found by** an independent model that ran Prometheus.

**Symptom.** While a cluster with 4,000 shards grew from three nodes to six, `unavailable_shards` was above 0 in a third of the samples. Every put succeeded.

**Cause.** [The metric](no-critical-alert-without-a-replica.md) counted each handover from the old leader's report until the new leader's.

**Fix.** After a leader stops reporting a shard, the metric omits it for five steady report intervals. The status and the planner are unchanged.

**Test.** `TestUnavailableCountOmitsALeadershipTransferUntilItsDeadline`. On real processes all 278 samples of one growth were 0.
After two of six nodes were killed, the metric and the status both counted 30 shards, and the alert fired within 71 s, with scrapes every 5 s.

**Cost.** A shard whose leader resigns without a successor counts 5 s later, or up to 12.5 s above 250 nodes. One that has a leader again within each such period is not counted.

**Open.** Another independent model showed that case with two wrong clocks: every put failed, and all 11 samples were 0, against 2 or 3 of 11 before the fix.
The fix stays, because `DriftproofClockUnhealthy` is the critical alert for that cause. `TestShardThatLosesEachLeaderAtOnceIsCountedAsUnavailable` is expected to fail.
