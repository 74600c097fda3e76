# Deletes of absent keys passed both byte quotas

**Found by** an independent model, on real processes.

**Symptom.** A tenant with quotas of 1 MiB stored and 256 KiB a second added 99 MiB in 3 s, by deleting absent keys of 4 KiB. Its own snapshot kept the tombstones.

**Cause.** Every delete stores a tombstone with its key, but both quotas counted only puts.

**Fix.** A delete's key counts toward the written bytes. At twice the stored quota, the delete of a key without a value is refused, so only deletes that free something remain.

**Options that lost.** Storing no tombstone would lose the delete's request ID, so a delayed duplicate could remove a later put.
Refusing at the quota itself would fail the rerun of a cleanup script, just when a tenant needs it.

**Tests.** `TestWriteQuotaCountsTheKeysOfDeletes`, `TestDeletesOfAbsentKeysEndAtTwiceTheStoredQuota`.

**Cost.** Deletes can be `overloaded` under `--write-bytes`. The refusal needs cluster version 5, and reads each deleted key of such a tenant.
