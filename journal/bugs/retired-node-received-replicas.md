# A decommissioned node received the only replica of a shard

Found by an independent model that followed leads from the code.

**Symptom.** The second node of a cluster was decommissioned just as balancing began, during a stall of the first node's disk. The command exited with 0, and four of eight shards then moved to the retired node.

**Cause.** The controller retired a node that no descriptor listed. A leader still held the request to add it, and completes a move by itself.

**Fix.** A node that learns of its decommission refuses the snapshots of learners, and reports when it is empty, with the version of its record. A live node is retired only after that report.
A node that cannot confirm must have been silent for 5 s, or run an older build. Each request of this controller that named it must also be resolved by a new generation, or be a minute old.

Waiting only for the requests was not enough: a new controller does not know its predecessor's, and a lost request changes no generation.

**Tests.** `TestLeavingNodeReceivesNoReplica` in `internal/sim`, and `TestNodeIsRetiredOnlyOnceItCanReceiveNoReplica` in `internal/controller`.

**Cost.** A decommission takes one or two more reports. Reports have three new fields, which older builds ignore.

**After a failover.** A new controller still retired a node after 5 s of silence, although a leader could hold its predecessor's request. It now waits until it has run, or the node has been silent, for a minute.
See `TestSilentNodeIsNotRetiredBeforeAnEarlierControllersRequestsExpire`.
