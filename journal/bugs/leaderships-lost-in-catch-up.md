# A node that caught up lost hundreds of leaderships at once

**Found** by an independent model that tested under stress, and traced by another.

**Symptom.** A node with 4,000 busy shards returned after 25 s. During its 3,900 Raft snapshots it received 1,322 leaderships, and handed them all over in under 4 s.

**Causes.** The balancer ignored that the node was catching up, and that work made it slow. Each snapshot also flushed the engine and ingested seven tables,
faster than compactions merged them. The read amplification reached 106, and Pebble stops all commits at 100 sublevels.

**Fix.** A node gets no leadership by balancing until it has caught up. Concurrent flushes share one. From 50 sublevels on, a snapshot waits up to 5 s for compactions.
In two runs the node then led nothing during its catch-up, and the sampled read amplification stayed at or below 75.

**Tests.** `TestNodeGetsNoLeadershipWhileItCatchesUp`, `TestConcurrentFlushesShareTheirWorkAndCoverEachCommit`, `TestSnapshotWaitsWhileCompactionsAreBehind`
and, with `-heavy`, `TestNodeWith4000ShardsKeepsItsLeadershipsDuringACatchUp`. Each fails without its fix.

**Cost.** A restarted node that has a replica of an unavailable shard gets no leadership by balancing until that shard serves.

**Left open, and [fixed later](../decisions/log-retention.md).** The catch-up took over two minutes. An installation no longer decodes the states of all shards,
but on a loaded machine the rate still fell from about 100 to 20 snapshots a second, and about 3,400 were done in that time. A longer retained log would only help shorter outages.
