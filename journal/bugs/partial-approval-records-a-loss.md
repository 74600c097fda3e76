# A part of the approvers recorded a loss, which took effect after a second one

**Found by** an independent model, on real processes, in the [fix of interrupted declarations](interrupted-declaration-returns.md).

**Symptom.** A partition interrupted the third round of `declare-lost 3`, and only node 2 had stored the approval. It recorded the loss alone. A minute later `declare-lost 4` counted node 3, which had returned. When the partition healed, every shard had one voter left, the catalog too.

**Cause.** The coordinator counted as an approver, but stored no approval, and released its reservation.
A majority of the approvers was also the wrong quorum. A second declaration needs a majority of its node's shards, not of the cluster, so the two need not intersect: on seven nodes, most approvers can be outside a shard.
Besides, a node whose store was not yet open listed no declarations, which counted as an expired reservation.

**Fix.** A loss is recorded only once *all* nodes that reserved it have stored its approval. The coordinator stores it first, and keeps it after `outcome_unknown`. One expired reservation ends the declaration. A starting node lists what it has stored.

**Why the quorums intersect.** Let the first declaration name X, and the second name Y, and let a shard have both as voters.

1. The first one's check has shown that its approvers hold a majority of that shard. The second one's nodes hold a majority too, so some node Z is in both sets, whatever their sizes.
2. An approval only replaces a reservation that the node still has, and does not expire. If the loss of X is ever recorded, Z has therefore listed X without a gap since its reservation, as reserved, approved or lost.
3. If Z reserved the first declaration before the second, the second does not count X. Otherwise the same holds with the two exchanged, and the first does not count Y.
4. A node that has answered without the reservation has stored its absence, so it never approves. No node can then record the loss, and releasing the approvals is safe.

Two kinds of silent approver do not block the declaration:

- **The coordinator, if all others have approved.** It approved before them, and releases only after another's refusal, of which there was none.
- **A node that is now lost or inactive, if all others answer, the coordinator too.** The declaration that named it met this one on one of those others, by the steps above. An inactive node has no replicas.

| Option | Why not |
| --- | --- |
| Store the coordinator's approval, and keep the majority | It suffices only while every majority of the approvers meets every majority of a shard. Rejected on paper; the test's second case has such a cluster |
| A majority of each of the named node's shards | Each approval would have to carry all those descriptors |
| Always require the coordinator's approval | A joining node that declares its former ID lost stores none, and has no replica. 8 of 246 seeds never settled |
| A lost approver ends the declaration | It may have approved, and a coordinator that is cut off may have recorded the loss |
| Skip a lost approver while the coordinator is silent | That approver may have refused, after which the coordinator has released its approval |

**Cost.** If any node fails between the second and third rounds, the command reports `outcome_unknown`. A repeat does not need that node.
Until it returns or is declared lost, other declarations do not count the named node.

**Limits.** The argument assumes that the shard's voters have not moved to nodes that were absent in the second round, and that an approver's refusal does not race with its own declaration as lost. The [later design](../decisions/pending-declarations.md) has a Spin model, and no longer skips a lost approver.

**Test.** `TestPartialApprovalDoesNotOutlastASecondDeclaration`, on four and seven nodes. Both cases failed before the fix.
