# Where the time goes on the fleet

**432 two-core machines held 299 million keys and served 800,000 operations a second with 99.86% success, and 99.43% through three faults.** The goals are 99.99% and 99.9% on 600 machines, and are missed.
A cluster could have at most 500 machines, those for the load included, so each server had 1.39 times the load and the data of the target's. This is one run. [A later one](fleet-tail.md) repeats it at cluster version 5.

## Questions for separate machines

1. On 60 two-core machines at a tenth of the load: where does a machine's time go, and why is the p99 twice the baseline's? Do the scripts of the full run work?
2. Do the most machines that are available serve 800,000 operations a second over 300 million keys, through a power loss, a disk stall and a zone's loss? Which machines are last, and why?
3. After the first attempt at that had failed: do the shards of requested splits now spread on over 100 nodes?

## Method

Three zones, real clocks across ±300 ms, a retention of 20 s, a GC interval of 2 s, debug logs, fault injection, `--slow-threshold 50ms`, and otherwise default settings. The build had the four [fixes](../bugs/fleet-scale-faults.md) of the first attempt.
The cluster began with 2,700 shards. As the manual advises, the 172 largest tenants were split before loading, into shards of 120,000 keys, which made 4,017.

64 eight-core machines ran `parcel` with `--concurrency 16384 --load-concurrency 1024 --audit-interval 500ms --billing-interval 15s --standalone-history`. Their generator was patched to load without its window for each tenant, to retry for longer, and to stop loading after 175 s.
The *baseline* is a server that only forwards and syncs. It ran first, at the same rate. Each machine sampled `/proc` every 2 s and its node's metrics every 4 s.

The network is a tunnel that runs on the machines' own cores. Other virtual machines took over half a core from 51 to 95 servers at a time, which are *contended*, and over two cores from 12 to 28 load machines.

## The table

Times are seconds from the phase's start. The shares are of all servers' cores, in percent. *Sending* is the node's system calls, mostly on sockets, plus the tunnel and the kernel's other work.

| Phase | Half / 90% / last finished | Limit, and how it is counted | Computing | Sending | Waiting for the disk | Taken by the host | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `init`, until a node is ready | 6 / 6 / 6, sampled every 4 s | Under 1: an election and a clock check | | | | | | No tail at that resolution |
| 1,316 splits and their moves | 31 for the cluster | Not counted | 3 | 3 + 15 | 1 | 14 | 67 | Waiting for others: no move starts until the nodes have been healthy for 5 s, and the largest tenant's 258 shards leave three nodes, eight at a time from each |
| Loading 299 million keys | 136 / 158 / 175 | 8.5: 2.1 GB for each server at 250 MB/s | 16 | 13 + 24 | 6 | 14 | 28 | Slower machines: the last seven load machines lost 3 to 5 of 8 cores to their hosts. The cutoff left out 0.3% of the keys |
| The first 30 s of `parcel` | Open loop | The baseline's machines are 40% busy; these 59% | 18 | 12 + 29 | 4 | 17 | 20 | More work: 10 nodes made 94% of the refusals, most at 3,000 to 5,000 requests a second against a mean of 1,850 |
| The next 35 s | Open loop | The same; 61% | 19 | 12 + 30 | 3 | 14 | 21 | More work: 8 nodes made all refusals, none of them contended. They were sending copies at 1 to 5 MiB/s |
| 150 s with faults | Open loop | The same; 60% | 21 | 12 + 27 | 2 | 14 | 24 | A fault and slower machines: without a zone, contended nodes made 92% of the refusals, because no third replica could take their load |
| Reading every key back | 209 / 216 / 217 | 2.8: 0.7 GB from each server at 250 MB/s | 29 | 10 + 18 | 2 | 10 | 32 | Waiting for others: all finished within 18 s, whatever their steal time. One node refused 22,900 requests a second. The shares cover the phase's start only |

| Single requests, p50 / p99 in ms | Write | Current read | Failed |
| --- | --- | --- | --- |
| Limit: the baseline at the median load machine | 9.4 / 78 | 6.2 / 41 | None |
| The baseline at the slowest tenth of the load machines, at least | 50 / 247 | 44 / 240 | None |
| The first 30 s | 39 / 1,622 | 33 / 1,606 | 0.65% |
| **The next 35 s** | **28 / 655** | **24 / 688** | **0.14%** |
| The same at the median load machine | 24 / 242 | 19 / 307 | |
| The same inside the 149 servers with under 0.15 cores of steal time | 9.1 / 84 | 6.2 / 95 | |
| Inside all servers | 12 / 183 | 7.6 / 232 | |
| With faults | 37 / 1,114 | 30 / 1,114 | 0.57% |

The faults were a stall of one zone's disks for 2 s, one machine's power loss, and another zone's loss for 60 s. 0.18% failed before the zone's loss, 0.63% during it, and 0.75% in the 52 s after its return. 99% of the failures were `overloaded`.
Billing read 665 to 684 of its 700 bytes an operation. No node used over 1,789 MiB of memory.

The slow-request log shows what requests above 50 ms waited for in those 35 s. It keeps the first ten of a second, so it describes 60 to 90 ms, and not the p99.

| Operation | Share of its time |
| --- | --- |
| Put | Replication 84%, the shard's queue 12%, the worker 4% |
| Get | The leader's confirmation 42%, the queue of reads 40%, the shard's queue 8%, the worker 6%, storage 3% |

**No answer was wrong on arrival, among 172 million. `verify` finished on only 2 of the 64 histories before the machines had to be returned, and both passed.**

## What stands in the way

- **The machines are busy, mostly with packets.** An operation takes 657 µs of a machine, of which the node computes for 207, against the baseline's 430 in all. A server sends 3,670 packets a second, and the baseline 3,540.
  That is within twice the rig's limit, but it leaves a fifth of the cores, and a runnable thread waits for one during 55% of the time. The write p99 is 3.1 times the baseline's, against a goal of 1.25.
- **A busy replica set is relieved too slowly.** The hot shards began to split within 10 s, but the refusing nodes sent their copies at about 3 MiB/s, at which three copies of 100 MiB take 100 s.
  An export is background work on the sender, the receiver spaces its chunks, and each chunk waits for a round trip. Which of these set the rate was not traced. In the first attempt, three saturated nodes gave up 16 of 253 shards in 65 s.
  716 copies also failed, most with "no snapshot transfer expects part". A leader transfer during a copy would explain that, and was not traced.
- **Placement keeps no room for a zone's loss,** and does not move a shard off a contended node before it is needed.
- **Leaderships do not rest.** They moved 73,000 times in eight minutes, three quarters of them by the controller. 50 to 89 nodes were degraded at a time.
- **Sweeps and compactions take 6 to 7% of the node's CPU time each,** in profiles of six nodes.

None of these was changed after the run, because no machines were left to measure a change at this size. [One guess](#relieving-a-saturated-replica-set) was tested on fewer.

## The other runs

| Machines | Result | Core-hours |
| --- | --- | --- |
| 60, with 30 million keys, 80,000 a second and the same faults, at `18a2d822` | None of 16.8 million failed, and all 7 histories passed. Write and read p99 43 and 39 ms before the faults, and 116 and 104 with them; the baseline had 47 and 26 at the median load machine. The machines were 62% busy, and the node took half of that | 38 |
| 600 and 64 | Refused: at most 500 were available | 0 |
| 444 and 56 | **Loading failed:** 253 shards of the largest tenant stayed on three nodes, and 53 generators gave up after a minute of refusals. [Four faults](../bugs/fleet-scale-faults.md) came from its logs | 360 |
| 102 of one core, with the same 1,316 splits | The fullest node went from 302 replicas to 89 in 12 s, at a mean of 74. The controller changed 10 times in 130 s | 10 |
| 432 and 64 | Above | 388 |

**Mistakes.** The rehearsal on 60 machines had 73 splits, so it did not test the step that failed. After that failure the script still waited for both of its timeouts, which wasted about 170 core-hours; with them, every history of the last run could have been verified.
The generator loaded single keys in a random order, so no two requests shared a packet on a large cluster. With blocks of 32 consecutive keys a load machine wrote 34,000 to 70,000 keys a second instead of 28,000, on different clusters and at different concurrencies.

## Relieving a saturated replica set

The question for a few machines: is the sender's pacer what limits these copies, and does a larger share for them end the refusals sooner?

**No.** Three groups of nine two-core servers each ran three variants in turn. One tenant of 1.2 million keys was loaded onto three nodes with the balancing paused, and then got 64,000 operations a second for 70 s.
A throwaway patch raised the pacer's urgency for the oldest export to a learner while its node refused requests, and timed each copy.

| Quantum of that export | Failed, in each group | One copy from a refusing node, MiB/s | Its share of time in the export | One copy from another node, MiB/s |
| --- | --- | --- | --- | --- |
| As it is | 0.9, 0.3, 0.7% | 10, 18, 9 | 51 to 62% | 10, 17, 15 |
| 4 times as long | 3.9, 1.8, 2.7% | 10, 7, 14 | 37 to 62% | 12, 16, 15 |
| 16 times | 0.6, 3.6, 1.9% | 10, 14, 13 | 35 to 52% | 12, 15, 14 |

The copies were no faster, and more requests failed in five of the six changed runs than in their group's unchanged one, so the patch was dropped. Every run stopped refusing within 30 s.
This rig did not reproduce the fleet's 3 MiB/s: it has two clients instead of 64, so a saturated node handles far fewer packets for each request. A copy spends 38 to 83% of its time outside the export, with one chunk in flight, so overlapping the next export with the call is the next thing to try.
