# Pending declarations

## Problem

Three fixes of interrupted declarations each caused a new bug. All four bugs have one cause: some node records a loss first, and can then fall silent.
The others cannot tell whether it has, and a record was permanent. Each fix guessed, or waited.

| Bug | Mutant of `model/declaration.pml` |
| --- | --- |
| [The coordinator's record returns](../bugs/interrupted-declaration-returns.md) | `NO_APPROVAL` |
| [One approver's record returns](../bugs/partial-approval-records-a-loss.md) | `NO_COORDINATOR_APPROVAL` |
| [The named nodes serve, and are retired later](../bugs/pending-declaration-retires-a-returned-node.md) | `NO_REFUSAL` |
| [The silent approver cannot be declared lost](../bugs/pending-declaration-blocks-another.md) | `NO_REINSTATEMENT` |

## Decision

**Nothing relies on a named node until the record of its loss is impossible or void.**

- A holder of a declaration drops the named nodes' frames. It also reserves the declaration on them, and they then drop all frames, since the nodes of a rebuild are a majority by themselves.
- A record can be void. Each ID has a rank, which a loss makes odd and a reinstatement even, and records merge by the maximum. A second declaration reinstates the pending IDs in the same record as its own loss.
- Only the coordinator asks for approvals. A takeover aborts if it can.

This deletes three special cases: the restarted approver, the lost one and the inactive one.

The model passes with two declarations on three nodes. With restricted coordinators or takeovers, it also passes with three declarations (4.0 million states), and on four nodes. Without those restrictions, four nodes did not finish in 5 minutes.

## Options that lost

Those without a mutant were only reasoned about.

| Option | Why not |
| --- | --- |
| Only the coordinator decides, or it approves last | The same block follows from the loss of the coordinator's disk |
| A further round before the record | It moves the doubt to that round |
| The second declaration only releases the first | The silent node may have the record, and return (`MERGE_BY_UNION`), also during the rounds (`NO_PROTECTION`) |
| Ignore the record of a lost node | That node passes it on under its next ID, and through joining nodes |
| Reinstate with a majority of the nodes | Another silent node may have the record, and store it in the catalog as the controller (`REINSTATE_BY_MAJORITY`) |
| Refuse the named nodes only after the approval | They serve with a node that approves late (`NO_REFUSAL_IF_RESERVED`) |
| Rely on the clock check to stop the named nodes | A resumed process keeps its last result |

## Cost

- A named node that returns serves nothing while the declaration is pending, and for up to 75 s if the coordinator fails before its approval.
- A declaration has one more round without a sync, which checks the heartbeats before any node drops them. Each frame costs one atomic load.
- A declaration whose approver has become lost or inactive no longer completes by itself. It needs one more command, which the status names.

## Limits

- Named nodes that reach no holder keep serving, as after a completed rebuild. A resumed one serves until its first notice, one round trip later.
- The catalog's lost IDs have no rank. If the silent node is the controller, and has stored the loss there before any other node has recorded it, the reinstated node is retired all the same. The model treats that as the node's retirement at that moment.
- A disk that is lost just after the record is a second failure: three nodes then need a restore.
