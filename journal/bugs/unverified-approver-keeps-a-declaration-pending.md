# An approver with an unverified clock keeps a declaration pending

**Open.** Found by an independent model, on real processes. It is a regression of [the fix for a rolled-back approver](rolled-back-approver-aborts-a-declaration.md), which stays, because that bug retired a node that had served.

**Symptom.** On four nodes, an approver crashed during a `rebuild` and returned, and so did one of the two named nodes. After 90 s nothing served, and `cluster status` failed too. On seven nodes, a skewed approver left four shards unavailable.
Both need another node that stays down. Starting that node, or declaring it lost, ends the outage.

**Cause.** An approver's denial counts only once its clock is verified, as evidence that its disk is current. That can need the named node, which drops all frames until the declaration ends.

**Options, none built.** Trust an approver once the asking node has accepted a frame of its current run, or once its record in the boot memory has confirmed its disk.
The first is weaker than the clock's quorum, and the second does not help after a reboot. The model has no rollbacks yet, and should get them first: each earlier change here that the model did not cover caused a new bug.

**Tests.** `TestRestartedApproverAbortsAPendingRebuild` and `TestApproverWithASkewedClockAbortsADeclaration`, which are expected to fail.
