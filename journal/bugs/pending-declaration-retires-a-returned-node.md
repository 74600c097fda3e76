# A pending declaration retires a node that has returned

Found by an independent model, as a regression of [the approval by all nodes](partial-approval-records-a-loss.md). A survivor crashed between the second and third rounds of `rebuild --accept-data-loss`, which reported `outcome_unknown`. The two named nodes returned and served. When the survivor restarted, even 70 s later, the declaration completed and retired both, in 5 of 5 runs. In three, the next rebuild lost about 280 writes that they had acknowledged since their return.

**Cause.** A declaration waits for its last approver without a limit, a restart gave that node's reservation a new lifetime, and nothing repeats the checks.

**First fix, removed.** A node refused its first approval of a reservation that an earlier process had stored. That left the approver that is cut off or paused, or fails after its approval.

**Fix.** The named nodes [cannot serve while the outcome is open](../decisions/pending-declarations.md), and a takeover aborts a declaration that some node has not approved.
On real processes with a paused survivor, the named nodes acknowledged 8 writes before the fix, and the rebuild lost all 8. They now acknowledge none.

**Tests.** `TestLateApprovalRetiresNoReturnedNode`, which was marked, `TestNodesOfAPendingRebuildAcknowledgeNothing` and `TestSeedsWithAnInterruptedDeclaration`. The model's mutant is `NO_REFUSAL`.

**Cost.** A named node that returns serves nothing until the declaration ends.
