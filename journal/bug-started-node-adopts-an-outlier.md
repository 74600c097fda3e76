# A restarted node with a right clock adopted an outlier's time

**Found by** an independent model that tested clocks.

**Symptom.** Clocks were at 0, -700 and -1,400 ms. The first node restarted, and stamped at -1,400 ms. Once the others were corrected or down, no put succeeded.

**Cause.** The middle node agrees with both times, and completed a quorum for the outlier's, as in a holdover.

**Fix.** A node joins another time only if a node holds it against a step, or more nodes use it than the local wall clock.

**Test.** `TestStartedNodeDoesNotAdoptTheTimeOfAnOutlier` fails without the fix.

**Cost.** In a tie, as here, the restarted node waits up to 64 s while the other two serve.
