# A hung read took its whole timeout

**Found by** reading, after [the fix for stalled workers](stalled-worker-holds-requests.md).

**Cause.** A node detected a hung sync and a blocked worker, but not a read that hangs while syncs succeed. It kept its leaderships and its client streams.
A request that the stalled node had itself received over HTTP or gRPC uses no stream, so it took its timeout beside a blocked worker too.

**Fix.** The engine counts the reads of its files in two generations, without a clock. Each tick starts a new generation once the older one has ended. A read that lasts 2 s makes the node degraded, so its leaderships move.
The stall ends the client streams, and now the node's calls to itself too.

**The first fix failed.** It counted the read as a sync of that age, which reuses the rules for hung syncs. Those assume that the node acknowledges nothing, and an independent model showed three outages with a file system that hangs one read.
The silent node did not return when another one stopped. With that repaired, it stayed silent beside a cut link or a skewed clock. And its growing latency postponed each repeated election forever. A degraded node still votes, grants and acknowledges.

Another independent model then showed that a degraded node still took follower reads, which stalled a backup. It refuses them now: `TestNodeWithAHungReadRefusesFollowerReads`.

**Slow successors.** That model also showed that a degraded leader transfers only to a fast successor: with syncs of 400 ms on all nodes, 12 of 12 gets failed. A hung read is now a condition of its own,
which accepts any eligible voter once no merge is in progress. None of the 12 gets failed then, also beside one slow peer and one stopped peer.
The heartbeat carries the condition, because two nodes with hung reads would otherwise exchange their leaderships without end. So it needs cluster version 5, and before that the node is only degraded.
The flag of a stopping node was not reused, because it also prevents campaigns and makes shards count as under-replicated.
The tests are `TestLeaderWithAHungReadTransfersBesideSlowDisks` and `TestLeaderWithAHungReadTransfersOnlyToANodeWithoutOne`. The cost is that an overloaded successor gets the leaderships too.

**Options.** Timing whole gets or scans would make a node count as stalled when its disk is only busy.

**Measured,** with the first fix. In three real processes whose build blocked the leader's reads of files, a get through another node succeeded after 3.0 s. One through the hung node failed after 5.0 s, and with the abort of local calls succeeded after 2.9 s.

**Tests.** `TestHungReadCountsAsAStall`, `TestSlowReadsAreNoStall` and `TestAbortEndsOnlyTheLocalCallsInProgress`. The first used to block a task of the pool without a read. It now blocks a file under a real get, and also checks the leaderships, the heartbeats and the recovery.
`TestHungReadAbortsTheCallsOfANodeToItself` blocks the reads of a whole node. Without the node's call of `AbortLocalCalls`, its get takes the whole minute.

**Cost.** A read of a file takes 16 ns more. On a contended host, `BenchmarkGetBeyondCache` took 17 to 22 µs in five runs before, and 18 to 29 in six afterwards. Its profiles show no cause, and each run builds other tables.
A call of a node to itself needs an entry in a map, and took 0.6 to 1.1 µs instead of 0.5 to 0.9. Reads of the Raft log are not timed.

**A full successor.** An independent model showed that two nodes with hung reads gave every shard to a full third one, which kept them and failed 36 of 36 puts. It is no successor now while a majority has space: `TestLeaderWithAHungReadTransfersToNoFullNodeBesideAMajorityWithSpace`.
If the third has a disk that is slower than the majority's, the shards stay on a hung node, as they do at a drain.
