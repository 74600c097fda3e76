# An approver with an unverified clock kept a declaration pending

Found by an independent model, on real processes. It was a regression of the first [fix for a rolled-back approver](rolled-back-approver-aborts-a-declaration.md).

**Symptom.** On four nodes, an approver crashed during a `rebuild` and returned, and so did one of the two named nodes. After 90 s nothing served, and `cluster status` failed too. On seven nodes, a skewed approver left four shards unavailable.
Both needed another node that stayed down.

**Cause.** An approver's denial counted only once its clock was verified, as evidence that its disk was current. That can need the named node, which drops all frames until the declaration ends.

**Fix.** The absence of a declaration no longer proves anything. A node records the IDs of the last 256 declarations that it has released, and only such a record aborts one. A disk from before the reservation has neither, so its node counts as silent.
That needs no clock and no peer, and also covers a rollback that no peer has detected. `model/declaration.pml` now has rollbacks, and its mutant `ABORT_WITHOUT_RELEASE` is the original bug.

**Rejected.** Trusting an approver once the asking node has accepted a frame of its run: nodes that share no shard have no record of each other. Trusting it once its boot memory has confirmed its disk: that does not help after a reboot.

**Limit.** A copy of the disk from between the reservation and the approval equals the disk of a node that crashed then. If the coordinator is also cut off just after it has recorded the loss, such a copy still aborts the declaration, and the named node is retired when the coordinator returns.

**Tests.** `TestRestartedApproverAbortsAPendingRebuild`, `TestApproverWithASkewedClockAbortsADeclaration`, and the safeguard `S3-recorded-release`. Both scripts pass, and a put succeeds 1 s after the approver's start.
