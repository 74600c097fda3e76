# A move to a node with a wrong clock stopped the shard

**Found by** an independent model that tested moves and clocks.

**Symptom.** A learner's clock stepped by 5 s during its copy, and a voter stopped. The move completed and removed a healthy replica, and the shard answered `clock_skew`. A sole voter's move needed only the wrong clock.

**Cause.** The leader checked the new majority for dead nodes and [slow disks](removal-beside-a-stalled-disk.md), but a node with an unverified clock grants no ceiling either.

**Fix.** A shard gives up no voter if its majority would then need such a node, unless it needs one already.

**Test.** `TestMoveToAWrongClockWaitsIfTheMajorityWouldNeedIt`. Both original cases pass on real processes.

**A second voter,** which replaces none, did the same for about 12 s, as another independent model showed. The leader now refuses that promotion too: `TestAdditionalVoterWithAWrongClockStopsNoShard`.
The controller moves such a learner to a healthy node, if there is one: `TestAdditionalLearnerWithAWrongClockYieldsToAHealthyTarget`.
