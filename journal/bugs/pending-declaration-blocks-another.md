# A pending declaration blocks the declaration of its last approver (open)

Found by an independent model, as a regression of [the approval by all nodes](partial-approval-records-a-loss.md). On three nodes, node 2 lost its disk between the second and third rounds of `declare-lost 3`. Node 3 returned after a reboot, and waited for node 2. Every shard stayed unavailable in 4 of 4 runs, and `declare-lost` and `rebuild` refused both nodes.

**Cause.** The coordinator's approval waits for node 2, and does not expire. While it is held, no declaration counts node 3, so node 2 cannot be declared lost.

**Why it is not a simple release.** Node 2 may have approved and recorded the loss, and may only be cut off. A cancellation must therefore be one step with the declaration of node 2. That needs a model first, and has not been tried.
Deleting the coordinator's `reservations` file recovered all data in one run, and is safe only if the disk of node 2 is really gone.

**Test.** `TestApproverCanBeDeclaredLostAfterTheNamedNodeHasReturned` is marked. It shows the refusal, without the reboot.
