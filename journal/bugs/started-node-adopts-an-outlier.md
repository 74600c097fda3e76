# A restarted node with a right clock adopted an outlier's time

**Found by** an independent model that tested clocks.

**Symptom.** Clocks were at 0, -700 and -1,400 ms. The first node restarted, and stamped at -1,400 ms. Once the others were corrected or down, no put succeeded.

**Cause.** The middle node agrees with both times, and completed a quorum for the outlier's, as in a holdover.

**Fix.** A node joins another time only if a node holds it against a step, or as many nodes use it as the local wall clock.

**Test.** `TestStartedNodeDoesNotAdoptTheTimeOfAnOutlier` fails without the fix.

**Open for three nodes.** The first fix also refused a tie, so the restarted node had no time for 64 s. Another independent model then corrected the middle clock, and all puts failed for up to 63 s.
That part was undone, and `TestStartedNodeOfThreeDoesNotAdoptTheTimeOfAnOutlier` is expected to fail.

The second fix, `e076297`, decided the tie for the local clock, and both cases passed. A third model then started the outlier itself, 900 ms ahead, and corrected it while the middle node was down.
All puts failed for 67 s instead of 4, so that was undone too. The tie is symmetric: the started node cannot tell which outer clock is right. A wrong clock at boot is the more common case.

**Closed by accepting the wait.** A delay is the lesser fault, since promise 5 permits it. In a tie the started node now accepts the middle node's time as its reference, and stamps with its own clock,
which is within the bound of that. `TestStartedNodeOfThreeDoesNotAdoptTheTimeOfAnOutlier` failed before, with an error of 1.4 s, and the restart has no wait.

`TestStartedOutlierOfThreeRecoversOnceItsClockIsCorrected` has the case that undid `e076297`. If the outlier is corrected 5 s after its start, while the middle node is down, it is verified after 40 ms,
because its reference is still near the middle time. If it is corrected after 64 s, it waits 64 s, because the reference has followed its clock at 5%.
Staying on the middle time would avoid that, but only by a further rule that also holds a running node away from its own clock for as long as the tie lasts. That was not built.
