# A member that had missed a merge blocked `declare-lost`

**Found by** seed 602347 of `TestSeeds`.

**Symptom.** A node lost power during a merge, and the merged shard then split. Another node lost its disk. The first waited for it, and `declare-lost` was refused permanently.

**Cause.** [The survey](survey-counted-absent-members.md) counts a member that still holds an earlier shard with the same keys, but required the same replica ID there. The two shards of a merge can have different ones.

**Fix.** The ID must match only within one shard. A node cannot hold overlapping replicas, so one with the earlier shard has never had the member, and cannot have destroyed it.

**Test.** `TestPollCountsAMemberThatHasMissedAMergeAndASplit`. The seed passes with this change alone.
