# The CLI could not release a snapshot with a deleted tenant's token

Found by an independent model that tested the clients on a secured cluster.

**Symptom.** After the deletion, `snapshot create --at` succeeded, but `snapshot list` and `snapshot delete` were `tenant_not_found`. HTTP accepted all three.

**Cause.** The CLI, and a handle from `OpenTenantID`, required the tenant to have its name now.

**Fix.** With `--tenant-id`, or such a handle, a list or a release accepts the token's own deleted tenant. Without the flag, the error states the ID.

**Test.** `TestCLIReleasesSnapshotOfDeletedTenant`.

**Cost.** None.
