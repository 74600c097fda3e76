# The router's estimate of the time was missing, or ran ahead

Found by an independent model that tested the clients. A write carries the estimate as `first_attempt`, below which no attempt of it can be stamped.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A node's first write ended in `outcome_unknown` 0.3 s into a failover, with 30 s left | Only writes and current reads fed the estimate. Without one the write carried `created_at`, which was below the watermark, so the retry could not be deduplicated | A current resolution of a name feeds it too |
| While the cluster's time led the clocks, an idempotent put through an idle node waited 3 s | The estimate advanced at 99% of real time, and the cluster's time at 90% | It advances at 89% |

**Tests.** `TestFirstWriteHasAnEstimateOfTheTime` in `internal/kv`, and the router's test of the estimate, which has the new rate.

**Cost.** An idle router's estimate falls below the watermark after 9 retention periods instead of 100. Its next write then takes one more round trip.
If that very write meets a failover, it still ends in `outcome_unknown` early, as does the first write of a client that only calls `OpenTenant`.
