# A leader whose disk stalled just after a follower's pause kept its shards

**Found by** an independent model that tested slow disks.

**Symptom.** One node was paused for a few seconds, and another's disk stalled as it resumed. The stalled node's data shards served nothing, although two nodes were healthy.

**Cause.** The stalled node had excluded the paused one (R4), and readmits a peer only after a sync. The only majority that it saw included its own disk, so that disk was not slower than the majority's.

With that corrected, the leader handed over and no successor was elected. The paused node had not ended its epoch, so it was still bound, and the former leader dropped its inquiries and sent it no release. That part is in `b6f5f55` too.

**Fix.** The majority's sync latency counts excluded nodes that are alive, because a successor can readmit them. A member that no longer leads answers an excluded node's inquiry, as a node without the replica already did.

**Test.** `TestLeaderWhoseDiskStallsJustAfterAFollowersPauseIsReplaced` failed without either part.
