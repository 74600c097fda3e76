# A node deleted a snapshot that a caller had listed

Found by an independent model. A renewal ended in `outcome_unknown`. The caller listed the snapshots, found the new one and deleted the old one. Ten seconds later neither existed, and the held versions were lost.

**Cause.** After an unknown outcome, a background task repeated the creation and deleted its result, on the assumption that no caller has its ID. A list shows it.

**Fix.** The task is gone, so a snapshot lasts until it is deleted or expires. Hiding a snapshot until its creator confirms it only moves the unknown outcome to the confirmation. Sparing the renewals alone would keep the loss for a fresh snapshot.

**Test.** `TestSnapshotWithAnUnknownOutcomeLastsForItsTTL`, which replaces the test of the task.

**Cost.** A snapshot that no caller wants delays cleanup until its TTL ends, as it already did when the caller's process exited.
