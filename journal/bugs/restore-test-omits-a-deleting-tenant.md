# A test expected a restore to omit a tenant whose deletion had begun

Found by CI. `TestRestoresAtRandomTimestampsEqualTheSource` failed once, with a restored tenant that its expected state lacked.

**Cause.** The test dropped the tenants that are listed as `deleting`, as restores did until [they had to reach a deleted tenant's last timestamp](deleted-tenant-is-not-restorable.md). The source serves such a tenant below its `deleted_at`, so the restore was right.

**Fix.** The test compares every listed tenant, with its data. With all of its timestamps forced to `deleted_at - 1`, 4 of 4 restores failed before the change, and none after it.
