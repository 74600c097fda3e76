# A repair waited for a nearly full node

**Found by** an independent model, on real processes.

**Symptom.** Three shards stayed under-replicated for ten minutes, although another node of the zone had space.

**Cause.** The planner excluded only full nodes, and a learner needs more space than that. Its refusals never reached the controller.

**Fix.** A target of a repair or a move needs space for the shard and for its other incoming copies. A copy that still does not fit is cancelled after 20 s, and the status names a repair without a target. [The design](../decisions/steps-report-progress.md) has the alternatives.

**Test.** `TestRepairAvoidsANearlyFullNode` and `TestStatusNamesARepairWithoutSpace`.
