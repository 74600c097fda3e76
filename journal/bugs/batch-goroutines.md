# Multi-gets exceeded the memory target in an outage

Found by an independent model that tested the limits of a secured node. 3,000 calls took up to 3.7 GiB.

**Cause.** Each call started 256 goroutines and reserved memory for one.

**Fix.** Goroutines beyond four come from the budget, and a call takes at most half of the free ones.

**Test.** `TestBatchesShareALimitOfGoroutines`.

**Cost.** Batches are slower while many are in progress.
