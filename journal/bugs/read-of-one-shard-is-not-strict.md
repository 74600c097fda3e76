# A current read of one shard showed a transaction, and omitted an earlier put

Found by an independent model, for multi-gets in 16 of 16 rounds and for scans in 8 of 8, with clocks at ±300 ms. Counts had it too.

**Cause.** The read took its timestamp, and then waited for a lock. A put was acknowledged above that timestamp, and only afterwards the transaction committed below it. "One shard stamps its writes in their real order" has not held since transactions.

**Options.**

| Option | Result |
| --- | --- |
| Take a new timestamp after the wait | A later lock is then below it, so a busy range starves the read |
| Read just below the next lock | The same anomaly, with a put above that lock |
| Push the transaction above the read | Needs a further round to the primary shard, and another commit protocol |
| Queue the read for the locks, and take the timestamp when it is granted | Chosen for scans and counts. The read waits only for held locks, and only prepares wait for it. A prepare yields once, so readers cannot starve it |
| Run the existing check of T13 | Chosen for multi-gets, whose keys' span could include unrelated locks. The timestamp read says whether the tenant has write locks |

A count now lets its only shard choose the timestamp, as a scan does, which also saves a round trip. `model/locked_read.pml` checks both rules, and finds the anomaly without either.

**Test.** `TestCurrentReadOfOneShardShowsNoTransactionWithoutAnEarlierPut`.

**Cost.** Beside transactions across shards, a multi-get of one shard takes a further round trip, and a current scan delays the prepares in its range until the held locks there are resolved.
