# A leadership moves only if the gain lasts

**Problem.** On [432 machines](../measurements/where-the-time-goes-fleet.md) the leaderships of 4,000 shards moved 73,000 times in eight minutes, three quarters of them by the controller. The goal is 7,000.

**Result.** A model of that size went from 46,900 moves to 7,300, and refused as many requests as before. On 60 machines, with a part of the changes, degradations fell from 79 to 2 and the controller's transfers did not fall. Those hosts were quieter, and each is one run.

## What moved them

The logs of 60 two-core machines, with the fleet's load for each node, showed four causes. The model showed the last two rows.

| Cause | Evidence | Change |
| --- | --- | --- |
| A node that its load had made slow compared itself with about 15 peers, most of which had none of that load | One node of a hot replica set led all its 12,000 requests a second and refused some, while the other two were degraded and idle. The role went round every 10 to 30 s | The reference is at least the delay of the [best](../bugs/one-slow-peer-hides-a-slow-node.md) peer that shares the node's busy shards. A node hands over a further step only while its last window is slow |
| Two degraded nodes could not hand over to each other | Without a zone, one refused 8,000 requests a second for 45 s at a delay of up to 529 ms, beside one that was held at 29 ms | A hold ends beside a far slower successor. Degraded or overloaded nodes campaign last, and in an order |
| A failed zone counts as live for 3 s, and leads nothing | The controller offered it its shards, 573 times. Each refusal kept that shard from the other survivor for 10 s | A refusal excludes only that target |
| Shards with hardly any requests moved | 46% of the controller's transfers at rest concerned shards below 30 requests a second. In a later run, the end of the load caused 428 transfers by count | A shard needs a quarter of the tolerance, or of its leader's mean shard. Counts are balanced only once a load has been absent for as long as it lasted, up to two minutes |
| [Chance](../bugs/equal-jitter-moves-leaderships.md) and noise | 2,949 handovers for 556 shards, and about as many transfers back | Jitter is compared. An imbalance must also show in the shards' averages over 30 s. A recently slow node is on *probation*: it gets load only from a busy or equally slow one |
| A capacity had no hysteresis | Balancing filled a node to it, and noise then relieved the node at once | It is filled to 85%, and relieved only while it is over half utilized |

Nodes that refuse requests wait for no average. A node that returns from an outage gains a quarter of the mean load at a time, and its capacity from the catch-up is forgotten. Neither has a measured gain, because the model has no catch-up and no cold cache.

## The model

`TestLeadershipsRestOnAContendedFleet` runs the production meters, reports and planner for eight minutes, with 9,000 Zipf tenants, rates that drift by 20%, random stalls, and a seventh of the machines mostly contended. A transfer costs nothing in it.
It was not fitted to the fleet's count. At 432 nodes it has 64% of those moves, and the controller makes half of them instead of three quarters.

Each row is the mean of six seeds on 60 nodes. *Slow* is the share of the requests whose leader was above 70% of its capacity or had a queue.

| Change, alone | Handovers | Controller's transfers | Slow | Refused |
| --- | --- | --- | --- | --- |
| None | 2,949 | 3,788 | 4.3% | 0.023% |
| Jitter | 750 | 2,517 | 4.4% | 0.022% |
| The successors as reference, the end of a hold, and steps only while slow | 2,405 | 3,371 | 4.5% | 0.012% |
| Averages | 3,040 | 3,522 | 4.4% | 0.032% |
| Probation | 2,667 | 2,029 | 4.0% | 0.012% |
| Hysteresis of the capacity | 3,033 | 2,700 | 4.1% | 0.032% |
| **All** | **433** | **662** | 4.6% | 0.020% |
| None, on 432 nodes, one seed | 22,139 | 24,800 | 3.6% | 0.035% |
| **All, on 432 nodes, one seed** | **3,106** | **4,150** | 3.8% | 0.036% |

## A zone's loss

On 30 modelled nodes, 15% of them contended, 0.77% of the requests were refused from 10 to 55 s of the outage, and 0.68% without the first changes. Other sets of seeds differ by more than that.
An oracle that knew each machine's present capacity, and moved leaderships every second, refused 0.65%. **So little is left to gain by choosing leaders:** the two survivors lack the capacity together.
On 60 machines, 75 of the outage's 161 transfers came in its seconds 1 to 3, and no request failed.

`zone-failure` was not run at its default size. Three nodes and one load core on a busy machine could offer only 32,500 requests a second, a quarter of their peak or less; at 52,000 the generator was saturated.
In two alternating runs of each build no request failed. Latency was normal after 9 and 54 s before the changes, and after 67 and 43 s with them. It fell 6 to 8 s after the return in all four, and rose again at other times, presumably with the machine's other work.

## What failed, and what is left

- The first guess was that noisy reports caused most moves. The averages alone save 3% of them in the model.
- A probation only after long slowness, an eighth of two minutes, left twice as many transfers. One that also held against busy sources saved a quarter, and raised the slow share from 4.9% to 5.3%.
- A probation for the balancing of counts was removed again: a nearly idle cluster gains nothing from it. None follows a slowness of three minutes, so leaderships still return within ten.
- A capacity's unit is the mean rate of the live nodes, so it grows by half when a zone fails. Counting the failed nodes too refused 0.89% instead of 0.77%.
- Leaving the cold shards of a node that refuses requests raised the copies in `TestJumpingRangeIsRelievedWithinSeconds` from 116% to 198% of the written bytes, hence that exception.
- Margins of 75%, 80% and 85% did not differ over twelve seeds of `runFleetPeak`, with 63 to 68 changes of replicas against 71. The one seed of its test had 72 to 128 under such variants, and 85% is within its limit of 100.
- **Loading still moves many leaderships:** 2,287 in 90 s on 60 machines, a third of them reversed within 30 s. It saturates all nodes with a load that moves, so the averages do not apply. That run preceded the changes for capacities, cold shards and counts.
