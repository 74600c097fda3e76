# A rolled-back approver aborts a recorded declaration

Found in the simulator, from a lead of an independent model, in 12 of 12 seeds. The coordinator recorded a loss and was cut off. An approver started on a disk from before its approval. The named node served again, and was retired when the coordinator returned.

**Cause.** A starting node answers from its disk before any peer has checked that disk. The others took its answer as proof that it had never approved.

**Fix.** Such an answer counts only from a node whose clock check has passed, which needs peers that accept its frames. Any other node counts as silent, which the model covers.

**Test.** `TestRolledBackApproverAbortsNoRecordedDeclaration`.

**Cost.** If that node's clock is unverified, the declaration stays pending until a later attempt, or until all active nodes answer and cancel it.
