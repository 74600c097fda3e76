# In a cluster of two, the original of a moved node served old values

**Found** by an independent model that tested the [refusal of copies](copy-takes-over-address.md). `457dfda` has it too.

**Symptom.** Started beside the moved node, the original directory returned overwritten values, and acknowledged puts that the cluster never had.
Started while the moved node was down, it took over, and every write since the move was gone.

**Cause.** Every refusal needs a witness, and witnesses came only from frames. Two nodes share no shard, and exchange none. The original's boot memory matched its disk, so its sole voters served at once.

**Fix.** Before a node of a cluster of two accepts a move, it stores the new address and the first sync of the run there, in the file `accepted-moves`. That witness refuses the original.
A node whose boot memory confirms its disk also asks its peer once before it opens its replicas.

**Rejected.** Refusing a node that a peer lists at an address where it has never been. A node cannot know all of its addresses from an earlier build, and one gap would stop it permanently.

**Tests.** `TestOriginalOfAMovedNodeIsRefusedInAClusterOfTwo` and `TestAcceptedMoveOutlastsAnOlderAddressBook`.

**Cost.** A node of such a cluster starts up to 1 s later if its peer's address drops packets.

**Limit.** An original that has not rebooted and cannot reach the peer serves until it does, because a restart must not depend on other nodes.
Only a copy from before the [last start](original-evicts-node-that-kept-its-address.md) has a witness against it. A later one is accepted while the node is down, as a move.
After a deliberate rollback to before the move, the node is accepted only at that address.

**Later.** [One rule for either node](rolled-back-node-of-two-serves.md) now refuses every witnessed rollback, at any address.
