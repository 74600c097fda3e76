# A move left a majority of two clocks that disagreed with each other

**Found by** an independent model that tested clocks and moves.

**Symptom.** With one member down, a decommission moved a replica to a node whose clock was 850 ms from the remaining voter's. The shard and the catalog then answered `clock_skew`.

**Cause.** The cluster accepted both clocks, and [the leader's check](move-to-a-wrong-clock.md) asked no more. A grant also needs the two to agree with each other.

**Fix.** The leader requires a voter of the new configuration to which a majority would grant a ceiling, by its own measurements of their clocks. The move waits otherwise.

**Test.** `TestMoveWaitsIfTheRemainingClocksDisagreeWithEachOther` fails without the fix, for the move of a follower and of the leader.

**Open.** Another independent model showed that the controller keeps such a learner until it times out, after 10 minutes, because it judges each clock alone.
[A deadline for progress](../decisions/move-operator.md) has fixed that since.
