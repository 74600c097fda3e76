# `rebuild` and `declare-lost` counted members that did not exist

Found three times by an independent model that tested the operator's commands.

**Symptom.** `rebuild` reported a majority that included a displaced or a decommissioned node. It rebuilt nothing, and declared a needed node lost.
`declare-lost` accepted a node of a shard without a majority, if the survivor had missed a move.

**Cause.** The rebuild counted every member that was neither named nor destroyed, whether or not it had answered. The declaration counted
every member on a node that answered, whether or not it had the replica. The controller's check of a rebuild ran after the announcement.

**Fix.** Both count a member only if its node has answered with that replica, or with the shard from which it has yet to split (`wire.HeldDescriptors`).
A declaration also uses the newer descriptors of the node's directory. A rebuild refuses to replace a shard that lists a silent, unnamed node, and runs the controller's check before it declares anything.

**Tests.** `TestRebuildDoesNotCountADisplacedNode` and `TestRebuildDoesNotCountADecommissionedNode` in `internal/sim`.
`TestPollCountsOnlyMembersThatAreHeld` and `TestPollUsesANewerDescriptorOfTheDirectory` in `internal/controller`.

**Cost.** A declaration is refused while a needed member is installing a snapshot. A rebuild waits up to 5 s for an unavailable catalog before it declares the nodes lost.
