# A node with a hung disk was never replaced

A known limit, reproduced by an independent model that tested under stress.

**Symptom.** After twelve repair delays the node was `live` and kept its replicas. The loss of one other node then failed half of the puts.

**Cause.** Liveness comes from reports, which need no disk.

**Fix.** A report has the age of the sync or worker cycle in progress. From 3 s on, placement treats the node as silent, and after `--repair-delay` as dead. The existing warning was no usable signal, because it also appears on a node that reaches no peer.

**Tests.** `TestReplicasOnAHungDiskAreReplaced`.

**Cost.** One field in the report. A stall that ends after the repair delay has caused copies.
