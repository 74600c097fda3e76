# A deleted tenant could not be restored at its last timestamp

**Found** by two independent models. A restore at `deleted_at - 1`, which the runbook gives, failed with `tenant_not_found`, and so did one without `--at`. In 3 of 4 runs under writes, no timestamp included the last acknowledged put.

**Cause.** A restore dropped every tenant whose deletion had begun, and that mark precedes the fences and `deleted_at`.

**Fix.** Only a restore of the whole cluster without `--at` drops such a tenant. With `--tenant` and no `--at`, the restore searches the versions of the name for the newest restorable timestamp that has the tenant.

**Test.** `TestDeletedTenantIsRestoredAtItsLastTimestamp`.

**Cost.** A name that the backup lacks is refused only after the manifests of all generations have been read.
