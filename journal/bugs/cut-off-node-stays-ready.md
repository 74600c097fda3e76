# A node that was cut off from all peers stayed ready

**Found by** an independent model.

**Symptom.** A load balancer kept sending an unsecured node its share of the requests, and each failed after its timeout. A secured node became unready only if it had lost every neighbor, so two that were cut off together stayed ready.

**Cause.** Readiness only recorded that the node had caught up once.

| Rule | Why not |
| --- | --- |
| All of the node's shards have a leader | One shard's outage removes all its nodes, which in a cluster of three is every node |
| The controller answers | The catalog is one shard too |
| Some peer is alive | A minority of two stays ready, and a node without replicas has no peers |

**Fix.** A node is ready if the controller has answered it within 5 s, or if it exchanges heartbeats with a majority of one of its shards. The second condition
needs no leader, so an election does not change it. A sole voter is its own majority, so the survivor of a cluster of two stays ready.

The first version also counted the answers of the node's own controller. The simulator showed that a cut-off leader of the catalog then stayed ready for over 6 s.

**Tests.** `TestNodeThatIsCutOffFailsItsProbe` times out on `b6f5f55`. The simulator cuts off each node in `TestOnlyANodeThatIsCutOffBecomesUnready`, and each pair in `TestOutageOfSomeShardsLeavesTheOtherNodesReady`.

**Cost.** A balancer drops the last of three nodes, which could still serve follower reads. A node without replicas is unready during an outage of the catalog.
