# A drift without a quorum counts as a step (open)

**Found by** seed 1100124 of `TestHoldSeeds`.

**Symptom.** One node of three ran alone for 20 s, with a step of 300 ms and a fast monotonic clock. When a second started, neither served for a minute.

**Cause.** The accepted time follows a drift only at a check with a quorum. It ended 820 ms from the wall clock, so the node seemed to hold an earlier time against a step.

**Not tried.** Following the drift without a quorum. A node that is cut off while its clock slews would then accept any time, and later confirm it to started nodes.

**Test.** `TestNodeStartsBesideOneWhoseMonotonicClockHasDriftedAlone` is expected to fail.
