# A stream stayed in a minority partition

**Found by** an independent model, on real processes.

**Symptom.** Two of six nodes were cut off, and had the majority of one unrelated shard. A Python watch on one of them got none of 90 puts in 45 s, and then `below_watermark`.

**Cause.** A failed poll ended the stream only if the node was unready, and one served shard keeps it ready.

**Fix.** It also ends the stream if the node reaches neither the controller nor most of the nodes that share its shards.

**Options that lost,** by reasoning. With the controller as the only test, two failed nodes that share the catalog and one shard would end the streams on all other nodes.
The stricter check in `/readyz` would remove every node from a balancer once half have failed, although some shards still serve.

**Test.** `TestOnlyTheNodesOfAMinorityPartitionEndTheirWatches`.

**Cost and limit.** While the catalog and half of the nodes are down, a stream with a failing shard ends on every node. The side that has the controller needs [another rule](watch-stays-beyond-its-shards.md).
