# A lease did not expire while transactions checked it

Found by an independent model: thousands of transactions passed the check of a lease that was 8 to 19 s overdue. It now expires 0.2 s late.

**Cause.** An expiry only tested for a lock, and tried again later. Read locks are shared, so the key was never free. Locked keys also returned to the head of the schedule, and filled every batch.

**Fix.** A locked expiry becomes a call of its own, which queues for the key like any write, outside the batches. If its deadline passes, it returns to the schedule.

An independent model found that such a returned expiry was then dropped, for 21 of 23 counters: it carries the batch's latest time, and a newer version with any other time counted as an overwrite. Only a later expiry, or none, does now.

**Tests.** `TestKeyExpiresWhileTransactionsCheckIt` and `TestCounterExpiresAfterALockThatOutlastsItsDelete`.

**Cost.** Later transactions on the key wait for the tombstone.
