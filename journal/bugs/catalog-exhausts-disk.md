# Creations of tenants filled the last free space, and the node exited

**Found by** reading, and then shown on a real process.

**Symptom.** A sole node had 6 MiB free on a volume of 128 MiB. It accepted 7,227 creations of tenants in 6 s, and exited with `no space left on device`.

**Cause.** The catalog's entries had no floor on any replica, since the deletion of a tenant may be the only way to free a disk. Clients can add records without a limit, though.

**Fix.** While the catalog's majority has no space for deletes, it refuses new tenants, reservations, snapshots, tokens, restores and changes of limits with `disk_full`. The repeat of a successful request still gets its result.
A follower that the majority does not need stops every entry at the last floor, since its leader has space and refuses nothing.

**Options, rejected on paper.** The leader cannot refuse whole entries, because one transaction of the catalog has the changes of many requests. Refusing additions beside any full voter would let one disk stop them.
The floor of puts would refuse the snapshot of an export on every full cluster.

**Tests.** `TestCatalogRefusesAdditionsWithoutSpaceForDeletes`, `TestEntryWithoutDataHasAFloorUnlessTheMajorityNeedsIt`. The same node now refused 29,578 creations in 100 s, and kept running.

**Cost.** Below the floor of deletes, an export or a backup to a directory cannot create its snapshot. The cluster's own records, and the changes that can free space, still have no floor where the majority needs them.
