# One waiting transaction spread a stuck lock to its whole read range

Found by an independent model: while a primary shard was unavailable, 9 of 10 puts to unlocked keys of a healthy shard failed.

**Cause.** A waiting call claims all of its keys, so that later calls cannot starve it. That order is worth nothing behind a lock that makes no progress.

**Fix.** A lock is stalled once its primary shard has not answered a recovery within 200 ms. The claims that wait for it then block no others. A lock's age alone would not do, because a healthy attempt can hold one for seconds while it queues in another shard.

**Open.** For that reason a lock whose attempt waits for another shard still spreads, for up to 5 s. `TestSlowLockBlocksNoOtherKeyOfAWaitingTransaction` is expected to fail.

**Test.** `TestStuckLockBlocksNoOtherKeyOfAWaitingTransaction`.

**Cost.** Such a claim can lose its turn to later calls until the lock is resolved.
