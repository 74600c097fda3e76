# A sweep of a full disk can stop without space

`TestSweepFreesADiskThatSmallValuesHaveFilled` failed in 2 of 30 concurrent runs under the race detector: `PlanSweep` returned `ErrNoSpace`.

**Wrong guess:** the test only lacked the store's repeat of a refused step. With that repeat and `ReclaimSpace`, 8 of 48 runs were still refused after a minute. So the state lasts, and the earlier fix is incomplete.

**Open.** The cause is not traced. `TestSweepOfAFullDiskAlwaysFindsSpace` is marked for it. The original test skips on that one outcome, after checking that the disk was not exhausted. Remove that skip with the fix.

The marked test did not show the bug in its one complete run, of 48 scenarios in one process. Thirty or more separate `-race` processes of the original test do: count their skips.
