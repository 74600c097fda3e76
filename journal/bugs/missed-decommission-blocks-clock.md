# A node that had missed a decommission could not complete a majority

**Found by** two independent models that tested restarts and operations. With one node stopped, another was replaced, and the third failed. The first then returned, and nothing served, although two of three voters ran.

**Cause.** The node still counted the retired ID, so its clock check saw 2 of 4 nodes and stayed undecided. Only a controller could tell it, and the controller needed its grant.

**Fix.** The list of inactive IDs carries the controller's epoch and sequence, and every announcement passes on the newest. A decommissioned node receives the list with its dismissal, and announces it before it exits.

**What failed.** Announcements alone left the outage when the controller died within a report interval of the retirement, so that no survivor had the list. Sending the list with the dismissal then failed in 1 of 3 runs, because the controller marked the ID inactive only in its next pass.

**Test.** `TestNodeThatMissedADecommissionCompletesAMajority` fails without the fix.

**Recurrence.** Another independent model stopped the retired node and the controller as soon as the command had returned, before any survivor had the list.
The command now completes only once most live nodes have acknowledged it, which takes up to two report intervals. See `TestDecommissionIsCompleteOnlyOnceTheSurvivorsKnowIt`.

**Limit.** If the retired node is dead and the controller fails before the command completes, the survivors still count it until the controller's node returns, or `declare-lost` names one of the two.

**Cost.** Each change of a node's record costs every node one more small synced file.
