# A slow `backup start` reverted a concurrent `--keep`

Found by an independent model. A command that named only `--flush-interval` waited 3 s for the store, and then undid a `--keep 168h` that had succeeded meanwhile. Pruning deleted the older objects.

**Cause.** The omitted settings were copied from the record before the probe of the store, and committed after it.

**Fix.** They are merged in the catalog's transaction. That also refuses a lower `keep` without `delete_old_versions`, as it does for a retention.

**Test.** `TestSlowBackupStartRetainsAConcurrentKeep` and `TestLowerKeepNeedsAConfirmation`.

**Cost.** Scripts that lower `keep` need the confirmation.
