# Retry records passed both byte quotas

**Found by** an independent model, on real processes.

**Symptom.** A tenant above twice its stored quota of 1 MiB, with 256 KiB a second, added 86 MiB in 12 s. It sent atomic batches with an idempotency key and one failing check, and its snapshot kept the records.

**Cause.** A failed condition stores a retry record with its key or group prefix, and so does a successful batch of only checks. Neither quota counted that.

**Fix.** An atomic batch or a writing transaction is charged at least its record's key. At twice the stored quota, a request that would store only a record is refused.

**Option that lost,** by reasoning. After `condition_failed` without a record, a delayed earlier attempt could still succeed (T11).

**Tests.** `TestWriteQuotaCountsTheKeysOfRetryRecords`, `TestWritesThatOnlyStoreARetryRecordEndAtTwiceTheStoredQuota`.

**Cost.** Such a tenant gets `limit_exceeded` for a failed condition of a retry, of a write with an idempotency key, or of any transaction across shards.
