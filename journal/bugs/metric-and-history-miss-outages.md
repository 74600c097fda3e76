# The critical metric and the history missed outages, and no alert showed a missing voter

**Found by** an independent model, on real processes.

**Symptom.** With all disks stalled, the status counted 39 unavailable shards, while `unavailable_shards` stayed 0 and the history said "none". A shard that was left with two voters showed in the status, and in no metric.
The history also counted a shard as unavailable during a split.

**Cause.** There were three counts. The status asked every node. The metric and the history of unavailable shards used the reports alone, which show no exhausted ceiling. Each node counted only its led shards with a voter that was not current.

**Fix.** `assessShards` makes all counts from one poll. The controller also polls by itself, for the metrics and the history. The metric alone adds the shards that keep losing their leaders, so that an alert keeps firing.

**Rejected.** A poll for each scrape would let a slow node delay `/metrics`. Polling only after a suspicious report misses a cut link between followers.

**Tests.** `TestMetricAndHistoryCountTheStalledShardsOfTheStatus` and `TestMetricCountsTheUnderReplicatedShardsOfTheStatus` fail without the fix.

**Cost.** One call to each node every second, and less often above 62 nodes or 1,000 shards, down to every 15 s. Its CPU time was not measured. `under_replicated_shards` is now reported by the catalog's leader for the whole cluster.
