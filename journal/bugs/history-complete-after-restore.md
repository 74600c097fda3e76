# A history claimed to be complete after a restore

**Found** by an independent model in the [trial of cluster version 4](../reviews/trial-of-cluster-version-4.md).

**Symptom.** A restored key had one version and `complete_since` 0, although the backup had dropped its earlier versions.

**Cause.** The field was the shard's watermark. A restore raises no watermark: the catalog refuses the timestamps below a restored tenant's `created_at`.

**Fix.** `complete_since` is at least the tenant's `created_at`, which follows every write of a restore. The one rule covers a cluster's restore, `restore --tenant` and a re-created name. A rebuild raises the watermark, and was right before.
The command's table now always ends with that timestamp.

**Rejected.** Raising the watermarks at the end of a restore does not cover `restore --tenant`, whose shards other tenants share.

**Test.** `TestHistoryOfARestoredTenantIsCompleteOnlySinceTheRestore`.
