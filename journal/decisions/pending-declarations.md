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

**A copy of a declaration does not show that it is undecided.** The first version of this design assumed so, and [stopped healthy nodes](../bugs/stale-declaration-stops-a-healthy-node.md). Each copy now has a way to end:

| Copy | Ends when |
| --- | --- |
| A notice, or an unapproved reservation | Its sender answers without it, or is silent for 15 s. The model lets a reservation expire at any moment, so a restart drops it |
| An approval | An approver answers without it, the node gets a new ID, or all active nodes answer. The holders then run a declaration that names no node, and only reinstates |

So a declaration waits only for an active node, which the status lists and a command can name.

The catalog's lost IDs have no rank, so it [stores only a loss that cannot be canceled](../bugs/catalog-retires-a-reinstated-node.md).

The model passes with two declarations on three nodes. With restricted coordinators or takeovers, it also passes with three declarations (28 million states, 4 minutes), and on four nodes, of which one may be inactive. Without those restrictions, four nodes did not finish in 5 minutes.

## Options that lost

Those without a mutant were only reasoned about.

| Option | Why not |
| --- | --- |
| Only the coordinator decides, or it approves last | The same block follows from the loss of the coordinator's disk |
| A further round before the record | It moves the doubt to that round |
| The second declaration only releases the first | The silent node may have the record, and return (`MERGE_BY_UNION`), also during the rounds (`NO_PROTECTION`) |
| Ignore the record of a lost node | That node passes it on under its next ID, and through joining nodes |
| Reinstate with a majority of the nodes | Another silent node may have the record, and be a voter that the named node's shards or the catalog count |
| Let `declare-lost` accept the ID of an approver that has left | The operator would have to declare a node that the status no longer lists |
| Record each abort, and spread it like a loss | A node whose reservation expires does not know whether the coordinator has counted it |
| Refuse the named nodes only after the approval | They serve with a node that approves late (`NO_REFUSAL_IF_RESERVED`) |
| Rely on the clock check to stop the named nodes | A resumed process keeps its last result |

## Cost

- A named node that returns serves nothing while the declaration is pending, and for about 20 s if the coordinator fails before its approval. That is a minute if the coordinator is a joining node, which cannot be asked.
- Before cluster version 5 no node is refused, as in the previous release.
- A declaration has one more round without a sync, which checks the heartbeats before any node drops them. Each frame costs one atomic load.
- A declaration whose approver has become lost or inactive is canceled instead of completed, unless an active node is silent.

## Limits

- Named nodes that reach no holder keep serving, as after a completed rebuild. A resumed one serves until its first notice, one round trip later.
- A node that returns with an old approval stops the named nodes until another approver has answered it.
- An approver whose rollback no peer detects (S4) can [abort a recorded declaration](../bugs/rolled-back-approver-aborts-a-declaration.md).
- A disk that is lost just after the record is a second failure: three nodes then need a restore.
