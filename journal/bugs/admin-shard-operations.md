# An `admin` token could send the controller's shard operations

Found by an independent model that tested the guards of a secured cluster.

**Symptom.** An `admin` token sent `OPERATION_SPLIT` with the ID of a merged shard. The split committed, and the right half's keys had no shard, also after a restart.

**Cause.** An operation that the node's guard did not list required only `admin`. The list of the nodes' operations omitted splits, merges, replica changes and leader transfers.

**Fix.** The guard lists what each role may send, and everything else needs a node certificate. `cluster split` goes through the controller, and works as before.

**Tests.** `TestEveryEndpointWithEveryCredential`, which had expected `admin` to be permitted, and `TestWireProtocolIsClassified`.

**Cost.** None. The chaos runs already use a node certificate.

**Second check.** A leader also refuses a split to an ID that has a tombstone on its node, whoever sends it (`TestSplitRefusesTheIDOfAMergedShard`). It does not know the tombstones of other nodes.
