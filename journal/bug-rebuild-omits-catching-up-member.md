# A rebuild replaces a shard whose second live member awaits a snapshot

Open. Found by an independent model that tested rebuilds after splits and merges.

**Symptom.** One member has missed a split and needs Raft snapshots, and another is lost. The plan lists the split-off shard, although it would regain its majority.
`--accept-data-loss` replaces it, which ends its history and snapshots. No current value was lost in 9 runs.

**Cause, by reading.** After the parent's snapshot, the member holds no descriptor with the shard's keys, so it does not count.
If it has also missed a merge, `canSplit` needs a majority of the merged-away shard.

**Not attempted.** Counting every answering member without a tombstone would refuse a needed rebuild forever if that member cannot vote. The inventory does not say whether it can.

**Test.** `TestRebuildCountsAMemberThatAwaitsTheSnapshotOfASplit`, marked. The missed merge has none.

**Lead, seen once.** The command replaced the shard, and printed "Every shard has a majority". The client may have repeated the request.
