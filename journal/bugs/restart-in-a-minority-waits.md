# While the zone with most nodes was down, a restarted node never verified its clock

**Found** by an independent model that tested clocks.

**Symptom.** Zones had 1, 2 and 4 nodes, and the largest was down. After a common step of 2 s, or with answers slower than the skew bound, one restart stopped shards for as long as that zone was down.

**Cause.** Both waits ended only once most nodes had had the wall clock for 64 s.

**Fix.** After 64 s, such a node joins the time with which the others stamp anyway. A minority still follows no step, because its clocks may be the wrong ones.

**Rejected.** Joining the time of a single node, or of one that has stopped since. That node's monotonic clock may have frozen. After two restarts among three nodes in a holdover, they therefore still wait.

**Tests.** `TestOneRestartedNodeRejoinsAHoldoverWhileMostNodesAreDown` and `TestSlowAnswersConfirmAClockAfterTheHoldoverWhileMostNodesAreDown` fail without the fix.

**Open.** `TestTwoRestartedNodesRejoinAHoldoverWhileMostNodesAreDown` is expected to fail: both nodes are unverified after 640 s. No node stamps with a wrong time meanwhile.
