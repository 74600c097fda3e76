# `/readyz` succeeded before a node had the shards that split off while it was down

Found by two independent models, which tested the operator's procedures and the storage.

**Symptom.** The node was ready with 2 of 200 MiB. The rolling restart went on, and writes to the right half timed out.

**Cause.** Readiness considered only local replicas. A snapshot of the left half skips the split, so for a moment the node had no trace of the right half.

**Fix.** The node asks its peers for every shard with a voter on it, and is ready once each of their leaders has found it [current](status-after-emptied-node.md).

**Tests.** `TestNodeIsNotReadyWithoutAShardThatSplitOffWhileItWasDown`.

**Cost.** One call to each peer after a start, repeated every 100 ms while a leader has not confirmed.
