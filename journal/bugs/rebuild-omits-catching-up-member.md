# A rebuild replaced a shard whose second live member awaited a snapshot

Found by an independent model that tested rebuilds after splits and merges.

**Symptom.** One member had missed a split and needed Raft snapshots, and another was lost. The plan listed the split-off shard, although it would regain its majority.
`--accept-data-loss` replaced it, which ended its history and snapshots. No current value was lost in 9 runs.

**Cause.** After the parent's snapshot, the member held no descriptor with the shard's keys, so it did not count.
If it had also missed a merge, `canSplit` needed a majority of the merged-away shard.

**Fix.** A voter counts if its node answers, and has neither a replica nor a tombstone of the shard. The other shards are rebuilt without waiting for it,
because one of their outdated replicas may block the snapshot. If there is none, the command waits, and names the node at its timeout.
The exception is a shard that has had no leader and whose left neighbour is lost: `CommitLog` may have created it from a split that never committed.

**Tests.** `TestRebuildCountsAMemberThatAwaitsTheSnapshotOfASplit`, `TestAcceptedRebuildWaitsForTheSnapshotOfASplit` and `TestPlanCountsOnlyAMemberThatCanReceiveASnapshot`. Both original cases pass on real processes.

**Cost.** If the node cannot take the snapshot, as with a full disk, the operator must repair it, or stop it and name it too.
