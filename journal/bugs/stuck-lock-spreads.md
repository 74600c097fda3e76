# One waiting transaction spread a stuck lock to its whole read range

Found by an independent model: while a primary shard was unavailable, 9 of 10 puts to unlocked keys of a healthy shard failed.

**Cause.** A waiting call claims all of its keys, so that later calls cannot starve it. That order is worth nothing behind a lock that makes no progress.

**Fix.** A lock is stalled once its primary shard has not answered a recovery within 200 ms. The claims that wait for it then block no others. A lock's age alone would not do, because a healthy attempt can hold one for seconds while it queues in another shard.

For that reason a lock whose attempt waited for another shard still spread, for up to 5 s. Now only prepares queue behind claims. Any other write takes no lock, so it cannot make a claim wait longer, and later prepares still queue behind its own claim.
Transactions across shards keep their order, which is what prevents their starvation.

**Tests.** `TestStuckLockBlocksNoOtherKeyOfAWaitingTransaction` and `TestSlowLockBlocksNoOtherKeyOfAWaitingTransaction`.

**Cost.** Such a claim can lose its turn to later calls until the lock is resolved. A put that passes a waiting transaction can make its reads conflict.
