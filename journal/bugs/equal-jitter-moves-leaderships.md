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
Equal random stalls of the network are not compared in this way, and moved 108 leaderships about 850 times in two minutes. That is open: `TestEqualNetworkJitterMovesFewLeaderships`.
