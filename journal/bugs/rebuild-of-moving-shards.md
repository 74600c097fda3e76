# A rebuild took healthy shards for lost while their replicas moved

Found by an independent model that tested the operator's tools.

**Symptom.** During a repair, plans listed healthy shards, or failed with "the catalog has lost its majority".
In the simulator, `--accept-data-loss` replaced a healthy shard, and sent `CommitLog` to a healthy shard's deposed leader.

**Causes.**

1. Nodes answer at different moments. One listed a new voter whose node had answered before it had the replica. One such survey sufficed for a plan, an error or `CommitLog`.
2. The command reads the address book once. The replicas on nodes that joined later counted as lost, in every survey.

**Fix.** `Plan` reports a span without a majority only if two consecutive surveys show the same descriptors and tombstones for it.
If a node has joined since the attempt began, it fails with `unavailable` instead, and the client starts a new one.

**Tests.** `TestRebuildDoesNotCommitTheLogOfAShardThatMovesBetweenAnswers`, `TestRebuildDoesNotReplaceAShardThatMovesToJoiningNodes`,
`TestPlanReportsALostCatalogOnlyAfterTwoCompletePolls` and `TestNewTombstoneDoesNotConfirmASpanWithoutReplicas`.

**Without the fix,** the third test fails, for the second survey and for the check of joined nodes alone. The fourth fails if tombstones are not compared.

**Cost.** At least one more survey and 50 ms for a command whose plan is not empty.

**Leads.**

- Rebuilds of over 2,200 shards with bounds of 4 KiB stopped half done, with "has a majority without the lost nodes" or "may now lose more than its last plan said". Cause 1 would explain both. With the fix, two runs with 4,096 such shards on four shared cores had neither refusal. Both timed out after 120 s, and the one that was repeated then completed in 12 s.
- By reading: a plan can list a shard whose removed voter is destroyed while the others have only logged the end of the joint configuration. `CommitLog` then restores its majority, so it is not replaced.
