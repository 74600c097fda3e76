# A transaction across shards gave up after 2.5 s, whatever its timeout

Found by an independent model: about 110 of 150 transactions with a timeout of 60 s got `overloaded`. All commit now.

**Cause.** An attempt lasts at most 5 s, which bounds how long it keeps other keys locked, and no second attempt followed a lock timeout.

**Fix.** The coordinator starts further attempts until half of the request's timeout has passed. Longer attempts would keep the locks of one shard for a whole queue in another.

**Test.** `TestTransactionWaitsForLocksForHalfOfItsTimeout`.

**Cost.** A further attempt joins the end of the queue.
