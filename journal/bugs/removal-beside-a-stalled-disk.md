# A leader removed a voter that was needed beside a stalled disk

**Found by** an independent model that tested the operator's commands. A decommission shrank the catalog in the first seconds of other voters' disk stall, before any report showed it.

**Cause.** The leader checked that the remaining voters had a live majority. A node with a stalled disk sends heartbeats, and so counted.

**Fix.** The removal of a voter without a successor is refused if the new majority would need a disk that its heartbeats call slow, unless the present majority needs one too.
Refusing every change beside a slow disk would stop repairs in a cluster whose disks are all slow.

**What failed.** The first version also refused promotions, needlessly, since a learner that has caught up can sync. An independent model that tested it grew a cluster to a node with syncs of 400 ms, and its shards kept one voter for 10 minutes.

The second version refused no promotion. Another independent model then moved a sole voter to such a node. The leader had no eligible successor, so the shard stayed in its joint configuration, and needed both nodes.
A replacement now follows the rule of a removal. Only an additional voter is promoted whatever its disk. The controller cancels the move of a sole voter once the shard can have three.

**Tests.** `TestLeaderKeepsAVoterThatIsNeededBesideAStalledDisk`, `TestLearnerWithASlowDiskBecomesAnAdditionalVoter`, `TestMoveToASlowDiskWaitsIfTheMajorityWouldNeedIt`, `TestMoveOfASoleVoterDoesNotDelayItsReplication`.

**Limit.** A stall shows after 300 ms. One that starts later can still stop the shrunken shard.
