# The second node could miss the cluster's growth

**Symptom.** The [design](../decisions/unreplicated-clusters.md) had left this open. If the second node failed within about 2 s of the third one's join, the shards grew without it.
It could later tell a rebooted copy of the first node from before the growth that the cluster still had two nodes, and that copy served.

**Cause.** The join required only that the second node was live, which does not show what its disk has.

**Fix.** Each node reports whether its saved address book has three nodes. Until the catalog is replicated, no sole voter's shard changes before the oldest other member has reported that. The status names that node.

**Rejected.** Saving at once narrows the interval and does not close it. A confirmation before the join needs a new call, and a state for a join that then fails.

**Cost.** Growth starts up to about 3 s later. If the second node fails in that time, it waits for that node or its decommission, as the join does. A node of cluster version 3 counts as informed.

**Tests.** `TestShardsDoNotGrowIfTheSecondNodeFailsAsTheThirdJoins` and `TestSoleVoterGainsNoVotersUntilTheSecondNodeHasSavedAThird`.
