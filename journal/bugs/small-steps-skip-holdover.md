# A common error in small steps reached the timestamps at once

**Found by** an independent model that tested the new rule for clock steps. All clocks gained 20 s within 13 s, in steps of 500 ms, and timestamps followed. 457dfda did the same.

**Cause.** Each check that passed moved the reference for the next step to the present wall clock, so steps within the bound never added up.

**Fix.** The reference follows the wall clock at no more than 5% of the elapsed time, the rate error that leases allow. Timestamps still follow a step within the bound at once.
Answers carry the reference, and a node that rejoins after a step takes the median of its peers'. With its own wall clock instead, nodes that step in turn would carry each other along.

A common *slew* moves the monotonic clocks too, so no node can see it.

**Tests.** `TestSeriesOfSmallStepsIsOneStep` fails without the fix. `TestCommonDriftIsFollowed` shows that a drift causes no holdover.

**Cost.** None.
