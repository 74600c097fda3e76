# Transactions with read ranges stalled their shard

Found by an independent model: beside 6,000 conflict-free transactions with 16 ranges each, another tenant's put took up to 4.7 s.

**Cause.** Each claim was compared with every lock that has ranges, and each write with every range search, on the shard's worker.

**Fix.** An interval tree indexes the ranges and the written keys of the locks, and the ranges of the searches. A limit on a tenant's range locks was the simpler choice, but refuses load that the shard can serve.
The tree is the project's own, because a busy key needs the latest of thousands of equal intervals first, with an early exit, and the removal of one of them.

**Tests.** `TestRangeLocksAreNotComparedInPairs` adds 30,000 locks in 2 s, where the earlier code reached 11,184 in a minute. `TestLockTableFindsExactlyTheConflicts` compares the index with all pairs.

**Cost.** One tree node for each locked or claimed write, also without ranges.
