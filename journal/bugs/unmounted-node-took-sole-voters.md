# A node without its volume took the only replicas of another node

**Found** by an independent model that tested the operator's procedures.

**Symptom.** In a cluster of two, one node started on its empty mount point. It was filled with four of the other node's shards. Mounting the volume, as the runbook says, hid their only replicas.

**Cause.** The new ID was an ordinary target for balancing, although the ID that it had displaced could return at any time.

**Fix.** A node is *provisional* while a shard lists an earlier, displaced ID at its address. Balancing and merges give it no replica.
A decommission or a change of zones uses it only if the shard keeps a majority on other nodes. Repairs use it as before, because a wiped disk needs them.

**Test.** `TestNodeWithoutItsVolumeReceivesNoSoleVoter`.

**Cost.** A node on a replaced disk gets only repairs until its former ID has no replica. If a shard of that ID lacks a majority, that takes a rebuild.

**Limit.** Once no shard lists the former ID, the node is [like any other](volumes-hide-replicas.md).
