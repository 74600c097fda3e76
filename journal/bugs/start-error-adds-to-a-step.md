# A clock's error at its start added to a later small step

**Found by** seed 70 of `TestSplitMergeSeeds`, in which a cluster with a live majority did not serve for a minute.

**Cause.** A starting node takes its peers' time, which may be up to the bound from its own wall clock, and approaches its wall clock at each conclusive check.
A partition stopped that, 600 ms short. Another 150 ms of drift then counted as a step, and began a holdover. The only other survivor restarted, found its clock contested, and waited for 64 s.

**Fix.** While checks are inconclusive, the accepted time keeps approaching the wall clock that a quorum last verified, at the same rate. It never passes that.

**Recurrence.** In seed 501455 of `TestSeeds`, a node started exactly at the bound, and drifted past it before any check had been inconclusive. Its two peers then rebooted, and waited for 64 s.
The accepted time now approaches at every tick.

**Tests.** `TestSmallStepAfterAPartitionDoesNotAddToTheErrorAtStart` and `TestDriftJustAfterAStartAtTheBoundIsNoStep`.
