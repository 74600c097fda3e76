# One slow peer hid a slow node

**Found by** an independent model, on real processes. Both cases came with the changes for [lasting leaderships](../decisions/lasting-leaderships.md), and were never released.

| Symptom | Before | After |
| --- | --- | --- |
| Of nine nodes, a busy shard's follower has syncs of 200 ms, and then its leader gets 40 ms on its links | The leader keeps all its shards, and a put takes 166 ms | It leads none within 10 s, and a put takes 85 ms |
| Of three nodes, one is paused for 150 ms in every 600 ms, and a peer for 2 s in every 20 s | It leads shards in 30 of 30 samples | In 1 of 30 |

**Cause.** The reference for a node's delay and [jitter](equal-jitter-moves-leaderships.md) was the upper median of its successors. Of two that is the worse one, although the other could take every leadership.

**Fix.** Only the best successor of the busiest shards can raise the reference above the median of all peers. For jitter that median is the lower one, which is the better of two peers.
Chance often leaves the better peer without a recent stall. The average jitter therefore falls over a minute and still rises over 30 s, and the factor is 4 instead of 3.

| Factor; the average's rise and fall | Degradations of three equal nodes in ten simulated hours, with a stall every 5 s; 20 s. The limit is 60 | Moves in the simulator's test of equal jitter. The limit is 12 |
| --- | --- | --- |
| Before the fix | 22; 39 | 8 |
| 3; 30 s and 30 s | 133; 140 | Not run |
| 6; 30 s and 30 s | 4; 68 | Not run |
| 4; 120 s and 120 s | 12; 50 | 22, because the average follows the start of the stalls too late |
| 3; 30 s and 120 s | 5; 19 | 15 |
| 4; 30 s and 120 s | 2; 2 | 5, but past stalls hide a slow node for longer |
| **4; 30 s and 60 s** | 6; 37 | 5 |

Rejected on paper: omitting degraded successors, because two nodes that become slow together would hide each other.

**Tests.** `TestOneSlowSuccessorDoesNotHideASlowNode` and `TestStallsOfOnePeerDoNotHideANodeWithMoreStalls`.
`TestNodeKeepsItsLeadershipsIfItsSuccessorsAreAsSlow` had one fast successor, so it required the bug. Both of its successors are now slow.

**Cost.** Over three seeds, the model of the fleet on 60 nodes has a mean of 1,108 moves instead of 993, and 3.9% of its requests on slow leaders instead of 4.1%.
Where most peers have stalls, a node needs four times their jitter instead of three.
