# A stale copy of a declaration stops a healthy node

Found by an independent model, as three regressions of [the refusal of the named nodes](pending-declaration-retires-a-returned-node.md).

| Trigger | Result |
| --- | --- |
| A node crashes with the reservation of a command that is then refused, and starts at any later time | The named nodes stopped for 75 s, and puts failed with all nodes running |
| An approver loses its disk, starts empty, and its former ID is retired | The declaration stayed pending, and its remedy failed with `no node has ID 5` |
| A coordinator crashes after its own approval, and returns as a lost node after the other approver has been replaced | The named node stopped without a limit, and the status did not warn |

**Cause.** A node treated its copy as proof that the declaration was undecided. Only an approval was ever checked, and only with its approvers, which need not exist any more. The status knew only the controller's own copies.

**Fix.** [Each copy is checked until it ends](../decisions/pending-declarations.md), and the holders cancel a pending declaration themselves once all active nodes answer. Each node reports its pending declarations to the controller.
A new test showed that a lost node can still send one notice when it starts, which stopped the named node for 15 s. A node now takes none from a lost ID.

**Tests.** `TestSeedsWithANodeThatReturnsAfterADeclaration`, `TestEndedReservationStopsNoNode`, `TestApprovalDoesNotOutlastItsNodeID` and `TestStatusShowsADeclarationThatTheControllerDoesNotHold`. The model has the declaration that names no node, and `INACTIVE_NODES`.

**Cost.** A declaration has one more field, from cluster version 5. While a second round lasts over 2 s, each holder asks the coordinator every 2 to 3 s. A holder that restarts before its approval aborts the declaration.
