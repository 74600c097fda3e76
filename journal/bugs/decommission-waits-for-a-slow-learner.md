# A decommission waited for a slow learner beside a healthy target

**Found by** an independent model that tested moves and slow disks.

**Symptom.** One voter and one of two new nodes had syncs of 400 ms. `cluster decommission` had not returned after 120 s, although the other new node was healthy.

**Cause.** The leader [refuses a promotion](removal-beside-a-stalled-disk.md) that makes the majority depend on a slow disk or [a wrong clock](move-to-a-wrong-clock.md), and the controller kept such a learner for 10 minutes.
A higher cost for degraded targets did not suffice: balancing had added the learners about a second before their node reported that it was slow, and before the decommission.

**Fix.** The controller removes a learner on an unhealthy node if the shard would have no healthy majority, the replaced node is leaving or lost, and a new move would choose a healthy node. Other copies continue, because a copy can be what slows its node.

**Cost.** The copy starts again. The move still waits if the preferred zone has no healthy target.

**Balancing.** Its learner was removed too, until that [stopped slow copies](balancing-copy-restarts.md). Alone, that made a cycle of about 2 s, with 38 degradations in 2 minutes:
the slow node lost its peers together with its learners, which ended its hold, and filling added them again. Keeping the hold only while no peer is left gave 42.
The hold now ends early only if more peers are slow than before, which gave 5, at growing intervals.

**Test.** `TestUnhealthyLearnerIsReplacedIfTheMajorityWouldNeedIt` and `TestHoldContinuesWhenFastPeersLeave`.
