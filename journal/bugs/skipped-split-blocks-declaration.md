# A voter without its replica blocked `declare-lost`

**Found by** seed 501339 of `TestSeeds`.

**Symptom.** A node had received the left half of a split by a Raft snapshot, but not yet the right half. A second node lost its disk, and the third rebooted.
All its shards, the catalog included, waited for the lost node, and `declare-lost` was refused permanently.

**Cause.** Since [the fix of the survey](survey-counted-absent-members.md), only a member with a replica counts toward a majority. The first node asks for its replica when it gets a Raft message, and the rebooted member sends none while it waits.

**Fix.** A member that waits for a node sends a snapshot to each voter that answers without a replica or a tombstone. A snapshot holds only committed state, and promises nothing. The survey's rule is unchanged.

**Test.** `TestLostNodeIsDeclaredAlthoughAVoterHasYetToReceiveTheRightHalf`.
