# The data of a failed `restore --tenant` stayed on disk

Found by an independent model that tested backups and restores.

**Symptom.** The partial data stayed for the retention period, and for as long as any older exact snapshot of the cluster. The manual promises 5 minutes.

**Cause.** The reserved ID was deleted like a tenant whose creation time is unknown, so every earlier timestamp counted as within its lifetime.

**Fix.** The fence of an ID that never had a name has `created_at = deleted_at`. A replica purges such an ID when it applies that fence, and refuses all reads of it.
`457dfda` reads the same fence as an empty lifetime, and purges at the watermark. New builds repeat the purge there, in case they got a Raft snapshot from an old one.
Replicas purge at different moments, so a checksum below that fence is refused, and the comparison of replicas retries with a later timestamp.

**Tests.** `TestAbortedTenantRestoreIsPurgedBeforeTheRetentionEnds`, `TestAbortedTenantRestoreIsPurgedBesideAnOlderExactSnapshot` and `TestChecksumBelowAnEarlyPurgeIsRefused`.

**Cost.** A second range deletion for each failed restore.
