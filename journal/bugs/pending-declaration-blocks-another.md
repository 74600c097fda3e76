# A pending declaration blocks the declaration of its last approver

Found by an independent model, as a regression of [the approval by all nodes](partial-approval-records-a-loss.md). On three nodes, node 2 lost its disk between the second and third rounds of `declare-lost 3`. Node 3 returned after a reboot, and waited for node 2. Every shard stayed unavailable in 4 of 4 runs, and `declare-lost` and `rebuild` refused both nodes.

**Cause.** The coordinator's approval waits for node 2, and does not expire. While it is held, no declaration counts node 3, so node 2 cannot be declared lost.

**Why it is not a simple release.** Node 2 may have approved and recorded the loss, and may only be cut off. A cancellation must therefore be one step with the declaration of node 2.

**Fix.** The second declaration [reinstates](../decisions/pending-declarations.md) node 3, which voids any record of its loss. The status shows a pending declaration and its remedies.

**Tests.** `TestApproverCanBeDeclaredLostAfterTheNamedNodeHasReturned`, which was marked, and `TestCanceledDeclarationIsVoidAlthoughItWasRecorded`. The model's mutant is `NO_REINSTATEMENT`.

**Cost.** The record of lost IDs has one more field, from cluster version 5.
