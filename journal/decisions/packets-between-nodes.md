# Packets between nodes at the fleet's rate

## Problem

At 1,333 operations a second on a node there are no rounds, so nearly every probe, append and answer takes a packet. On a virtual network a packet costs more CPU time than the request.
The goal is 1.5 received packets an operation. It was set against 2.4, which was measured with lease reads. With confirmed reads `b6f5f55` receives 4.4 on loopback, and probes for each pair of nodes 3.35.

The floor is about 1.5: one packet for the request, which a client of 600 nodes can hardly share, and one frame from each of two peers in each round trip.
Rounds cannot get there, since rounds of 2.5 ms would add half of that at each of a read's three arrivals. A wait that the peer's frame ends adds its delay only once.

## Options

Three one-core nodes on a loaded machine, 4,000 operations a second, a round trip of 2 ms. Packets are those between nodes, with bare acknowledgements. Each cell lists its runs.

| Rule | Packets an operation | Read p50, ms | Read p99 |
| --- | --- | --- | --- |
| None | 2.35, 2.39 | 3.8, 3.7 | 7.4, 6.7 |
| Requests wait for the peer's next frame | 1.72 | 4.5 | 8.5 |
| *Lenient*: answers also wait for a short sync, so that they leave with its acknowledgements | 1.16, 1.03 | 4.3, 4.9 | 7.7, 9.3 |
| Answers wait for the peer's frame too, without and with the wait for the sync | 1.25, 1.06 | 4.8, 4.6 | 8.8, 9.1 |
| *Strict*: as lenient, and the lower node ID holds its answers until its own request is answered | 0.65, 0.59 | 4.9, 5.6 | 10.5, 11.0 |

Under the lenient rule, exchanges that cross both continue. The strict one merges them.

## Question for separate machines

Holding frames costs latency on loopback, where a packet is cheap. Does it lower the latency or the CPU time where packets are expensive?
Six servers of two cores are two replica sets at the fleet's density. Three load machines offered 8,000 operations a second for 20 s, in three alternating runs of the prototypes. Latencies are those of one load machine, and the others agreed within 0.6 ms.

| Rule | All received packets an operation | Busy cores of a machine, with its tunnel | Read p50 | Read p99 | Write p99 |
| --- | --- | --- | --- | --- | --- |
| None | 3.43, 3.57, 3.47 | 1.22, 1.19, 1.21 | 4.3, 4.0, 4.4 | 11.0, 9.0, 10.2 | 13.6, 10.6, 12.0 |
| Lenient | 2.57, 2.62, 2.59 | 1.08, 1.08, 1.07 | 4.7, 4.5, 4.9 | 9.0, 8.2, 9.1 | 10.0, 8.8, 9.5 |
| Strict | 2.15, 2.11, 2.10 | 0.94, 0.94, 0.95 | 5.0, 5.1, 5.3 | 8.7, 8.7, 9.1 | 9.3, 9.2, 9.9 |

## Choice

The strict prototype told an answer from a crossing frame by its time of arrival. A mistake there waits for the next tick, so commit `8400eb1f` uses the probes' numbers instead.
On a quiet machine with the injected delay, three runs each, that raised the read p50 from 3.5 to 5.0-5.4 ms and the p99 from 4.9-7.4 to 8.2-8.8, for a quarter less CPU time. Without the tie between node IDs it was 4.7-4.9 and 7.9-8.2.
A closed loop on such a network would lose a third of its rate.

**Commit `bb41ea50` replaces it by the lenient rule**, which has the same p99 on separate machines. Only a probe starts a wait, so a load of writes alone is unchanged. Links above 5 ms, frames above 16 KiB and rounds take no turns.
It needs no timer: a late answer is waited for until the next cycle after two round trips, at most a tick. **The goal of 1.5 is missed.**
Taking strict turns only on a machine that is short of CPU time was not built. The process's own use does not show the tunnel's.

## Sixty machines

Do turns lower the refusals of the [largest tenant](placement-by-capacity.md), which come from followers that lack CPU time? This is that reproduction with the slow drift, for 70 s, with the final rule.
The latencies are the median load machine's, and include the first 30 s after loading.

| Run | Turns | Contended machines | Failed in the first 30 s | Failed later | Packets an operation | Busy cores | Write p50 / p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Yes | 2 | 2,878 | 0 | 2.65 | 1.19 | 9.9 / 172 |
| 2 | No | 4 | 52,344 | 0 | 3.00 | 1.18 | 12.1 / 303 |
| 3 | Yes | 2 | 20,118 | 0 | 2.65 | 1.20 | 11.0 / 223 |

The gain is smaller than on six machines, and no CPU time was saved. Presumably the busy nodes already work in rounds, and some links exceed 5 ms. The run without turns had more contention, so the refusals decide nothing.
A mistake in the script kept each run's machines for 100 s too long. The two clusters took 43 core-hours.
