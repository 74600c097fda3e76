# The loss of all replicas of a shard fired no critical alert

**Found by** an independent model that ran Prometheus. Another saw that one cut link activated the critical alert although all puts succeeded.

**Symptom.** With nodes 1 to 3 of six down, half of the tenants were unavailable, and only a warning fired.

**Cause.** The alert used `leaderless_replicas`, which is one replica's view. It needs a survivor, and does not show whether the others have a leader.

**Fix.** The controller exports `unavailable_shards`, on which `DriftproofShardsUnavailable` now fires. `DriftproofCatalogUnavailable` fires if no node has `controller_active`.
While an older node may run the controller, it also requires a leaderless replica. Such a replica alone is a warning.

**Tests.** Four cases of `TestAlertsFire` fail with the old rules. `TestShardWithoutASurvivingReplicaIsCountedAsUnavailable` checks the metrics.
With real nodes and Prometheus, a critical alert fired after the loss of 1 of 2, 2 of 6, 3 of 6 and 3 of 9 nodes. With each link of three nodes cut in turn, `unavailable_shards` stayed 0.

**Cost.** `DriftproofCatalogUnavailable` also fires if only the controller's node cannot be scraped, and after a cut link while an older release runs the controller.
