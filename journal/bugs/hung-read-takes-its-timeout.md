# A hung read took its whole timeout

**Found by** reading, after [the fix for stalled workers](stalled-worker-holds-requests.md).

**Cause.** A node detected a hung sync and a blocked worker, but not a read that hangs while syncs succeed. It kept its leaderships and its client streams.
A request that the stalled node had itself received over HTTP or gRPC uses no stream, so it took its timeout beside a blocked worker too.

**Fix.** The engine counts the reads of its files in two generations, without a clock. Each tick starts a new generation once the older one has ended. A read that lasts 2 s counts as a sync of that age,
so the rules for syncs apply: the leaderships move if the majority's disks are much faster, and from 3 s the node counts as down unless a shard needs it. The stall ends the client streams, and now the node's calls to itself too.

**Regression.** A silent node stayed silent until its disk answered. That costs nothing beside a hung sync, but an independent model showed that one hung read, and then a stop of another node, failed every request. Only a hung sync keeps the silence now.

**Options.** Timing whole gets or scans would make a node count as stalled when its disk is only busy. Making the node silent without reporting the age to its peers would silence all nodes when shared storage hangs.

**Measured.** In three real processes whose build blocked the leader's reads of files, a get through another node succeeded after 3.0 s. One through the hung node failed after 5.0 s, and with the abort of local calls succeeded after 2.9 s.

**Tests.** `TestHungReadCountsAsAStall`, `TestSlowReadsAreNoStall` and `TestAbortEndsOnlyTheLocalCallsInProgress`. The first used to block a task of the pool without a read. It now blocks a file under a real get, and also checks the leaderships, the silence and the recovery.

**Cost.** A read of a file takes 16 ns more. On a contended host, `BenchmarkGetBeyondCache` took 17 to 22 µs in five runs before, and 18 to 29 in six afterwards. Its profiles show no cause, and each run builds other tables.
A call of a node to itself needs an entry in a map, and took 0.6 to 1.1 µs instead of 0.5 to 0.9. Reads of the Raft log are not timed.
