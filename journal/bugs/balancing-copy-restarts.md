# Beside one slow node, a new node on a slow link received no replica

**Found by** an independent model that tested [the removal of learners](decommission-waits-for-a-slow-learner.md), which caused it.

**Symptom.** No replica moved in 241 s to a node with a link of 8 MiB/s. Before, three moved in 25 s.

**Cause.** The copy itself degraded the new node, so the controller removed the learner, and started again once the node had recovered.

**Fix.** A balancing learner is removed only for a wrong clock. That reopens the smaller bug, `TestBalancingLearnerThatCannotBePromotedIsRemoved`.
A fix of both needs the controller to know that the copy has finished.

**Test.** The `balancing` case of `TestUnhealthyLearnerIsReplacedIfTheMajorityWouldNeedIt`, which the removal had changed, is restored.

**Later.** [A deadline for progress](../decisions/move-operator.md) fixed both, and replaced that test.
