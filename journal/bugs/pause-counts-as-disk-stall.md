# A pause during a sync counted as a stalled disk

**Found** by the simulator: `TestPauseOfAllNodesCostsNoElection` failed in 2 of 120 seeds, and an unrelated change moved one of them into the default set.

**Symptom.** After all nodes had been paused for 2 s, one handed over all its leaderships because "its disk is stalled".

**Cause.** The age of a sync included the time in which the process did not run.

**Fix.** A gap of more than 140 ms between two ticks adds only 140 ms to that age.

**Tests.** That scenario, and `TestPauseOfTheProcessIsNotAStallOfTheDisk`.

**Cost.** A node that is also starved of CPU notices a stalled disk later.
