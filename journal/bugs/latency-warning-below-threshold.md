# The latency warning started at half its threshold

Found by an independent model that tested the product from its manual.

**Symptom.** The status was `degraded` for a p99 above 250 ms, while the slowest put took 144 ms.

**Cause.** The p99 is interpolated within a bucket, and the threshold was inside the one from 131 to 262 ms.

**Fix.** The threshold of the status and of `DriftproofSlowWrites` is that bucket's upper bound. The estimate exceeds it only if over 1% of the requests do.

**Test.** The healthy case of `TestHealthFollowsRefusalsLatencyAndClocks` has all its writes in that bucket.

**Cost.** The threshold is 12 ms higher. A displayed percentile can still be off by a factor of two, which the manual now says: finer buckets would change the nodes' reports.
