# One cut link during a merge stopped the right shard

**Found by** an independent model that tested merges under partitions. It also shows on `457dfda`.

**Symptom.** The link between the two leaders failed just as the right shard sealed. Its keys were unavailable until the link returned, although all nodes ran.

**Cause.** The left leader learns the outcome from its own node's replica of the right shard, which no longer heard its leader. Both leaders kept a majority through the third node.
The test showed a second cause: if the seal did arrive, the right leader missed the end of the merge, and held each request until its deadline.

**Fix.** A left leader hands over after 4 s without an outcome, or after 12 s if it hears all members. The third node knows the seal.
A right leader refuses requests from 2 s after the seal, so that their clients ask the other nodes.

**Test.** `TestMergeCompletesWhenItsLeadersAreCutFromEachOther` fails without the fix.

**Cost.** While the right shard cannot decide, the left one changes its leader at that interval.

**Open.** A node whose disk is slow is [no successor](leader-waits-for-a-fast-successor.md), so with that second fault the merge still waits for the link, or for the left leader's hung disk.
`TestMergeWithCutLeadersCompletesBesideASlowDisk` is expected to fail.

**Changed test.** `TestSnapshotOfAFrozenReplicaKeepsLaterWrites` used this bug to delay its merge. It now slows the third disk meanwhile, and keeps its assertions.
The new timeout also ends the wait that `S2-handoff-for-merge` causes, so its test now requires the earlier handoff. An independent model checked both tests, and wrote that assertion.
