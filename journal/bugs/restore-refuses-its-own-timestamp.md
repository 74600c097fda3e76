# An interrupted restore refused the repeat with its own timestamp

**Found** by an independent model, in 3 of 3 runs. A restore of a cluster without `--at` selected a timestamp within a tenant's deletion, and was interrupted. The repeat with `--at` and that timestamp was refused as another restore, so the target had to be emptied if the source still backed up.

**Cause.** Since the fix of [deleted-tenant-is-not-restorable](deleted-tenant-is-not-restorable.md), `--at` also selects the tenants whose deletion has begun, and the restore's backup ID records that selection. No repeat could name the timestamp without changing the ID.

**Fix.** A repeat compares the catalog's ID with those of both selections, and adopts the one that matches, with its tenants.

**Test.** `TestRepeatedRestoreKeepsTheTenantsOfItsFirstAttempt`, in both orders.

**Cost.** Such a repeat with `--at` omits the tenants that the first attempt omitted. `restore --tenant` still restores them.
