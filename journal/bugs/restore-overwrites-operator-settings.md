# A restore lowered a retention that the operator had raised meanwhile

**Found** by an independent model. `cluster set-retention 48h` succeeded during a restore, which then set the backup's 15 minutes.

**Cause.** A restore sets the retentions and limits last, without a condition.

**Fix.** The catalog refuses other changes of them until the restore is complete, as it refuses new tenants. Cleanup is stopped meanwhile, so a longer retention would have no effect.

**Test.** `TestIncompleteRestoreIsNeitherBackedUpNorReconfigured`.

**Cost.** A script that sets them during a restore fails, and must wait for it.
