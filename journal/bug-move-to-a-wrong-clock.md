# A move to a node with a wrong clock stopped the shard

**Found by** an independent model that tested moves and clocks.

**Symptom.** A learner's clock stepped by 5 s during its copy, and a voter stopped. The move completed and removed a healthy replica, and the shard answered `clock_skew`. A sole voter's move needed only the wrong clock.

**Cause.** The leader checked the new majority for dead nodes and [slow disks](bug-removal-beside-a-stalled-disk.md), but a node with an unverified clock grants no ceiling either.

**Fix.** A shard gives up no voter if its majority would then need such a node, unless it needs one already.

**Test.** `TestMoveToAWrongClockWaitsIfTheMajorityWouldNeedIt`. Both original cases pass on real processes.

**Open.** Another independent model showed the same for a second voter, which replaces none, for about 12 s. Refusing that promotion alone would leave the shard with one voter until the learner times out, after 10 minutes.
The controller must give up such a learner too. `TestAdditionalVoterWithAWrongClockStopsNoShard` is expected to fail.
