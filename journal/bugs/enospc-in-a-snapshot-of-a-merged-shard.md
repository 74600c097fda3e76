# ENOSPC in a Raft snapshot of a merged shard stops the node

Suspected by an independent model, and then reproduced in the simulator. A node that had missed a merge stopped with "import shard N: no space left on device".

**Cause.** A small snapshot that absorbs a merged replica moves from [its batch](../decisions/small-snapshots-as-batches.md) to tables. That happened after the replica had been closed and its span reserved, where every error stops the node.

**Fix.** The receiver stages the tables before that decision, so the error fails only the transfer, which is repeated.
The installation itself still writes the engine's manifest, and a few tables without entries if the replaced span is longer. ENOSPC there stops the node, as in any write of the engine.

**Test.** `TestSnapshotOfAMergedShardSurvivesENOSPC`.

**Cost.** One more look-up of the claims for each snapshot.
