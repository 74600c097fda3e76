# A copy of a data directory took over the running node

**Found** by two independent models: one tested restarts, and the other followed leads from the code.

**Symptoms.**

- Snapshots of three volumes started at other addresses. The original nodes then routed their requests to that clone, and lost 50 of 50 acknowledged keys. After a rolling restart they deleted their data.
- The original of a moved node started once more. Its peers refused it but kept its address, and it had the running node declared lost.
- Old copies of two nodes started together. Each declared its ID lost, which ended the catalog.

**Cause.** The record with the highest start count, which is the clock at the start, won in every address book and in the catalog. Only frames were checked against the witnesses.
Any refusal made a node quarantine itself, and a quarantined node looked for its former ID only at its own address.

**Fix** (rule S10).

- No record changes a known address. A node asks both addresses, and takes the new one only if its history includes the witness and no such run answers at the old one.
- Until then it refuses the streams, calls, reports and lost IDs of the new address. A copy is thus never witnessed beside its original.
- A refused run whose ID the cluster knows at another address exits. It does not quarantine, join or declare anything.
- A refusal carries the sender's history, and counts only if the receiver admits that.

**Rejected.** A running node that raises its start count competes with a clone forever. The witness alone does not protect nodes that share no shard. A copy that rejoins under a new ID would give a drill's machines the cluster's replicas.

**Tests.** `TestCloneOfAllNodesLeavesTheClusterUnchanged`, `TestOriginalOfAMovedNodeIsRefused`, `TestCopyGetsTheAddressOnlyOnceItsOriginalIsSilent` and `TestOnlyAnAdmissibleRunCanRefuseTheStore`.
The first script for the moved node waits for the original's quarantine, which no longer happens. The second test has its case.

**Without the fix,** `TestCloneOfSevenSecuredNodesLeavesTheClusterUnchanged` failed 2 of 2 runs in which a node asked neither the old address nor the peers' witnesses. The clone of three passed those.
Either check alone stops that clone. `TestCopyGetsTheAddressOnlyOnceItsOriginalIsSilent` fails without the first, and `TestNodeWithoutAnObservedSyncAsksThePeersOfAMovedNode` without the second.

**Cost.** A move takes up to 1 s longer if the old address drops packets, as does a quarantine while a node is silent. An old disk at a new address must be emptied by hand.
Announcements carry the runs and witnesses. A node of `457dfda` sends neither, and still accepts a copy's address.

**Without a witness.** A node that had no witness of an ID, and could not reach its original, still accepted the copy's address. It now also checks the witnesses of up to eight of that ID's peers.
See `TestNodeWithoutAnObservedSyncAsksThePeersOfAMovedNode`.

**Limit.** If it reaches none of them either, it accepts the address until the copy has exited and the original answers.

**Later.** Reproduced: a node that was cut off from two peers took the addresses of their copies (`TestNodeThatReachesNoObserverKeepsTheAddressOfACopy`).
It now waits for one answer with a witness, from an address that it knows already. Asking the peers at the addresses that the moved node lists was rejected, because the nodes of a clone vouch for each other.
That alone would strand a node without witnesses when all its peers move, which looks exactly like a clone beside a partition. The operator tells the two apart: a `--join` address that reaches the moved node
counts as a witness, and that node then vouches for the rest (`TestOneSeedVouchesForMovedNodesThatObserveEachOther`). A node that has never had a peer needs no witness. It holds no replica, or it is a sole voter, which [moves by a command](../decisions/unreplicated-clusters.md).
