# A continuous backup offered the moments of an incomplete restore

**Found** by an independent model. `backup start` succeeded after a canceled restore, and a restore of that backup exited with 0 and had no tenant.

**Cause.** Only the backup to a directory checked for an incomplete restore.

**Fix.** The catalog refuses a start and each round during one. A round whose predecessor precedes the restore's end makes a gap, by the check that refuses reads there.

**Test.** `TestIncompleteRestoreIsNeitherBackedUpNorReconfigured`.

**Cost.** In a restored cluster, one more read of the catalog for each round.
