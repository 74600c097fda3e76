# A current read of one shard showed a transaction, and omitted an earlier put

Found by an independent model, for multi-gets in 16 of 16 rounds and for scans in 8 of 8, with clocks at ±300 ms. Counts had it too.

**Cause.** The read took its timestamp, and then waited for a lock. A put was acknowledged above that timestamp, and only afterwards the transaction committed below it. "One shard stamps its writes in their real order" has not held since transactions.

**Options.**

| Option | Result |
| --- | --- |
| Take a new timestamp after the wait | A later lock is then below it, so a busy range starves the read |
| Read just below the next lock | The same anomaly, with a put above that lock |
| Queue the read for the locks, and take the timestamp when it is granted | Built in "Order reads, repeats and expiries correctly beside locks", and removed. Prepares in the range had to wait, so one polling scan beside a slow lock cut other transactions from 229 commits to 12, as an independent model showed |
| Commit the transaction above the scan | Chosen for scans and counts. The admission follows all prepares, and reports the last scan that has met a lock. If that is at or above the commit timestamp, a second round admits a higher one. A later scan has every put that the transaction can depend on |
| Run the existing check of T13 | Chosen for multi-gets, whose keys' span could include unrelated locks. The timestamp read says whether the tenant has write locks, and a second one whether the keys have. With only the first, an independent model starved a multi-get by transactions on other keys, at syncs of 200 ms |

A count now lets its only shard choose the timestamp, as a scan does, which also saves a round trip. `model/locked_read.pml` checks both rules, and finds the anomaly without either.

The model has one shard. Beside reads of the transaction's other shards, a scan is still not strictly serializable, which only a multi-get promises.

**Tests.** `TestCurrentReadOfOneShardShowsNoTransactionWithoutAnEarlierPut` and `TestWaitingScanDelaysNoTransaction`.

**Cost.** Beside transactions across shards, a multi-get of one shard takes one or two further round trips. A transaction asks for one admission that it could skip when that shard had the highest timestamp, and takes a second round after a scan.
