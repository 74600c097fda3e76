# The released build started the original of a moved node

**Found** by an independent model in the [trial of cluster version 4](../reviews/trial-of-cluster-version-4.md).

**Symptom.** After `node move` at cluster version 3, `b6f5f55` started the original directory, which acknowledged writes beside its copy.

**Cause.** The pending move is a new field of the identity, which that build ignores.

**Fix.** An identity with a pending move has format version 3, which every earlier build refuses. The start that completes the move writes version 2 again, so a downgrade before `cluster upgrade` remains possible.

**Rejected.** Requiring cluster version 4 for the command would block a move that is combined with the upgrade. Raising the directory's cluster version would upgrade the copy without the operator's command.

**Test.** `TestReleasedBuildRefusesTheOriginalOfAMovedNode`.
