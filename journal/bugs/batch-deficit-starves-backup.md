# The deficit of an atomic batch failed every backup

Found by an independent model that tested [the fix of the rate limit](atomic-batch-rate-limit.md), which caused it. `backup` and `export-all` failed with `overloaded`.

**Cause.** At a limit of 10, one batch of 1,000 keys empties the bucket for 100 s. Refused batches also raise their node's demand, which leaves the followers almost no share.

**Fix.** An empty bucket admits a scan if it has admitted none for a second, and adds it to the deficit.

**Test.** `TestDeficitOfABatchDoesNotStarveScans`.

**Cost.** On a node whose share is below 2 a second, a tenant can exceed it by up to one page a second. A backup of such a tenant is slow.
