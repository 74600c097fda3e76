# An interrupted declaration took effect after a second one

**Found by** an independent model, on real processes.

**Symptom.** The coordinator of `declare-lost 3` crashed after it had recorded the loss. Node 3 returned and served. A minute later node 1 lost its disk, and the coordinator's restart then removed node 3 too.

**Cause.** A recorded loss is permanent and spreads, but the reservations that covered it on the other nodes expired.

**Fix.** A round of approvals precedes the first record, and needs most of the nodes that reserved the declaration. An approval does not expire, and its holder completes the declaration after about 5 s.
It releases the approval only once so many reservations have expired that no majority can have existed.

| Option | Why not |
| --- | --- |
| The coordinator records last | The first peer that records can fail with it, as in the loss of one zone |
| A reservation lasts until its coordinator releases it | A dead coordinator would block other declarations, and an ordinary loss of a disk needs none to do the same harm |
| An expired reservation counts as a loss | It may be one whose check failed and whose release was lost |

**Cost.** One more durable round, from cluster version 5. A majority proved [too weak](partial-approval-records-a-loss.md), so all must now approve.

**Test.** `TestInterruptedDeclarationHasNoLateEffect`.
