# Equal jitter on all nodes kept the leaderships moving

**Found by** an independent model, on real processes.

**Symptom.** Each of 12 nodes had 24 disk stalls of 200 ms in two minutes, at random times. They were degraded 41 times, and 108 leaderships moved 804 times.

**Cause.** A node's delay is its third worst window of 8 s, so two stalls give nearly 0 and three give the whole stall. Its peers had mostly had fewer than three at that moment.

**Fix.** Each node also measures its *jitter*, the time that it loses to stalls of its disk and its process, and sends it in heartbeats. Stalls degrade a node only if its jitter, without two of them, is three times its peers'.
[A later fix](one-slow-peer-hides-a-slow-node.md) changed that factor and the reference.
A delay that has lasted for three windows in a row counts as before. The same run then had no degradation and no move. A first form, with a factor of 4 and all stalls counted, had 2 and 38, and failed the test with 14 moves.

| Factor | Degradations of three nodes in ten simulated hours: a stall every 1 s; 5 s; 20 s |
| --- | --- |
| No comparison | 11; 3,068; not run |
| 2 | 0; 131; 72 |
| **3** | 0; 22; 39 |
| 4 | 0; 6; 26. In the [model of the fleet](../decisions/lasting-leaderships.md) it kept more requests on slow leaders than 2 did |

Rejected on paper: the peers' recent maximum, because one stall of a peer would hide a node whose every sync is slow.

**Tests.** `TestEqualJitterOnAllNodesMovesFewLeaderships`, `TestEqualRatesOfStallsRarelyDegradeANode` and `TestSlowNodeIsDegradedBesideJitter`.

**Cost.** Beside peers that have just stalled too, a node that stalls once a second is degraded within 8 s instead of 3.5 s. Heartbeats have one more field, which earlier nodes ignore. Beside those, a node compares as before.

## Stalls of the network

Equal random stalls of the network were not compared at first, and moved 108 leaderships about 850 times in two minutes.

**Fix.** A node's jitter includes its links, and the comparison applies to every cause. A round trip has the stalls of both ends, so a stall counts as the node's only while most of its links show it together.
Heartbeats carry each end's recent round trip for that, because only the receiver sees a stall in one direction. Losses and failed calls count as continuous delays.

| Design | Moves of 12 leaderships in 90 s over 12 seeds: three nodes; six |
| --- | --- |
| Before | 54 to 101; 60 to 99 |
| A delay of the links is continuous after three windows, as one of the disk is | 0 to 40; 0 to 16. Two close stalls fill them |
| **After five windows** | 0; 0 to 9 |

Rejected on paper: the median of each link's own jitter. With three nodes, the pauses of one would count as jitter of both others, and hide a slow one.
A first version did so while the paused node counted as dead and left a single link. The slow node then led shards in 1 to 7 of 30 samples, against 2 to 4 now and 3 before.

**Tests.** `TestEqualNetworkJitterMovesFewLeaderships`, `TestSlowLinksDegradeANodeBesideJitter` and `TestStallsOfOneLinkAreNoJitterOfTheNode`.

**Cost.** Heartbeats have one more field. A node whose network stalls once a second is degraded at the same moment as before beside quiet peers, in 16 simulated runs.
Beside peers with rare stalls or pauses, the mean of 32 runs rose from 2.7 to 4.0 s, and the longest from 5.2 to 13.4 s.
