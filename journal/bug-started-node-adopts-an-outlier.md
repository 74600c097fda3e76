# A restarted node with a right clock adopted an outlier's time

**Found by** an independent model that tested clocks.

**Symptom.** Clocks were at 0, -700 and -1,400 ms. The first node restarted, and stamped at -1,400 ms. Once the others were corrected or down, no put succeeded.

**Cause.** The middle node agrees with both times, and completed a quorum for the outlier's, as in a holdover.

**Fix.** A node joins another time only if a node holds it against a step, or as many nodes use it as the local wall clock.

**Test.** `TestStartedNodeDoesNotAdoptTheTimeOfAnOutlier` fails without the fix.

**Three nodes.** The first fix also refused a tie, so the restarted node had no time for 64 s. Another independent model then corrected the middle clock, and all puts failed for up to 63 s.
That part was undone. A started node now decides a tie for its own clock, if the middle nodes kept running, confirm that clock, and agree with the outlier too.
A tie against a holdover, or against a time that the middle nodes refuse, is decided as before. `TestStartedNodeOfThreeDoesNotAdoptTheTimeOfAnOutlier` fails without this,
and `TestTieIsDecidedOnlyByARunningNodeThatAgreesWithBothTimes` has each condition.
