# A rolled-back approver aborts a recorded declaration

Found in the simulator, from a lead of an independent model, in 12 of 12 seeds. The coordinator recorded a loss and was cut off. An approver started on a disk from before its approval. The named node served again, and was retired when the coordinator returned.

**Cause.** A starting node answers from its disk before any peer has checked that disk. The others took its answer as proof that it had never approved.

**Fix.** Such an answer counts only with a record of the release. The first fix required a verified clock instead, and [caused an outage](unverified-approver-keeps-a-declaration-pending.md).

**Test.** `TestRolledBackApproverAbortsNoRecordedDeclaration`.

**Cost.** Beside a rolled-back approver, the declaration stays pending until all active nodes answer and cancel it.
