# A tenant's token released the operator's snapshots

Found by an independent model that tested the guards of a secured cluster.

**Symptom.** An operator kept a deleted tenant for a year with a snapshot. The former tenant's `read-only` token released it over HTTP, and the data was purged seconds later.

**Cause.** `DeleteSnapshot` protected only the snapshots of `read-all` tokens from a tenant's token.

**Fix.** A tenant's token releases only the snapshots that a token of its tenant created, before and after the deletion.

**Tests.** `TestDeletedTenantReleasesOnlyItsOwnSnapshots`, and the safeguard `snapshot-tenant-role`. `TestReadAllTokenSharesSnapshotsOnlyWithItsRole` had required the faulty release, and now requires its refusal.

**Cost.** A snapshot from cluster version 1 does not record its creator, so it needs an `admin` token or expires.
