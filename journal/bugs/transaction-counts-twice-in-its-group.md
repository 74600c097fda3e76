# A transaction across shards counted twice in its key group

Found by an independent model: a group refused puts at 28 MiB, and after deletes another grew to 38 MiB.

**Cause.** A measurement at timestamp M adds the growth that is recorded above M. A resolution recorded its growth at its entry's timestamp, although its versions are at the commit timestamp, where the measurement could also see them.

**Fix.** The growth is recorded at the commit timestamp, and a measurement waits for its group's locks at or below M. The other groups in the queue pass it.

**Test.** `TestTransactionAcrossShardsCountsOnceInItsGroup`.

**Cost.** While a lock is stuck, its group cannot be measured, and refuses puts after 8 MiB of growth.
