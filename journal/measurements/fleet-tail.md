# Where the time goes on the fleet, at cluster version 5

**432 two-core machines held 300 million keys and served 800,000 operations a second with no failure in 28 million, and with 99.980% success through three faults. All 64 histories passed `verify`.**
The goal of 99.99% through the faults is missed, and so are those for the p99 and for the moves of leaderships. This is one run, and **its hosts were far quieter than [the earlier run's](where-the-time-goes-fleet.md)**, so it does not show how much of the gain is the product's.

| | Earlier run | This run | Goal |
| --- | --- | --- | --- |
| Contended servers | 51 to 95 | 6 to 10 | |
| Success in the first 30 s | 99.35% | 99.982% | |
| In the next 35 s | 99.86% | **100%** | 99.999% |
| Through the faults | 99.43% | 99.980% | 99.99%, missed |
| Write p99 at the median load machine; the baseline's; their ratio | 242; 78 ms; 3.1 | 154; 43 ms; **3.6** | 1.25, missed |
| Histories that `verify` passed | 2 of 64 finished | 64 of 64 | All |
| Handovers of leaderships, from the splits to the read-back | 73,000 | 25,578, of which 10,800 in the 222 s of `parcel` | 7,000, missed |
| One copy, MiB/s | About 3 from a refusing node | About 7 on average, with several at a time | |

## Questions for separate machines

One machine cannot answer these: its nodes share one kernel and one disk, and no host takes their cores.

1. On 60 two-core machines, each with the load and the data of one of the [432](where-the-time-goes-fleet.md), and with hot spots of about the fleet's size: does every step of the full run work?
   Before any change, which nodes refuse, what limits their copies, and why do leaderships move?
2. The same after the changes: what have they gained, and what have they broken?
3. Do the most machines that are available serve 800,000 operations a second over 300 million keys without refusals, and through the three faults? Does every history pass `verify`?
4. On 18 such machines with even load: does a node saturate with idle cores because its gets wait for the disk in turn? Do longer rounds, the default time slice or one scheduler slot lower the tail?
   The local disk answers in a tenth of the time, and the same variants differed there by less than the noise.
5. On the 60 machines again: have the later fixes of slow nodes and of copies kept the gain with hot sets?

## Method

It is the earlier run's, with the build of the commit "State from which pause a node waits for cancellations". A cluster of 600 servers was refused again, so each server had 1.39 times the target's load and data.
The differences are these:

- The generator [loads and reads back](../decisions/loading-and-reading-back.md) without a patch, in blocks and by scans. Its measured phase is unchanged.
- The Go client now [waits for up to 2 s](../decisions/waiting-after-a-refusal.md) after a node has shed a request, so some former failures are now latency. The nodes shed 1,015 requests in the 35 s without a failure, and 114,000 with the faults.
- There were 1,488 requested splits, again into shards of 120,000 keys.
- The faults took a few seconds to reach all machines: the zone was lost from about 112 s to 175 s.

## The table

Times are seconds from the phase's start. The shares are of all servers' cores, in percent. *Sending* is the node's system calls, plus the tunnel and the kernel's other work.

| Phase | Half / 90% / last finished | Limit, and how it is counted | Computing | Sending | Waiting for the disk | Taken by the host | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `init`, until a node is ready | 6 / 6 / 10, sampled every 4 s | Under 1: an election and a clock check | | | | | | No tail at that resolution |
| 1,488 splits and their moves | 46 for the cluster | Not counted | 2 | 3 + 15 | 0 | 3 | 78 | Waiting for others: the splits took all of it, and the replicas were spread when they ended |
| Loading 300 million keys | 120 / 122 / 123 | 8.5: 2.1 GB for each server at 250 MB/s | 19 | 17 + 28 | 4 | 4 | 28 | No tail. The nodes shed 2.9 million requests, and copied 99 GB between them |
| The first 30 s of `parcel` | Open loop | The baseline's machines are 51% busy; these 70% | 20 | 13 + 37 | 3 | 9 | 19 | More work: five nodes, at 3,400 to 7,100 requests a second against a mean of 1,850, shed 95%. Nothing failed after 20 s |
| The next 35 s | Open loop | The same; 69% | 19 | 13 + 37 | 2 | 9 | 19 | More work: one node shed anything. The busiest had 4,850 a second, and 29 GB were still being copied |
| 155 s with faults | Open loop | The same; 67% | 21 | 12 + 34 | 2 | 8 | 22 | A fault: 25% of the failures followed the zone's loss, and 75% its return, each within 10 s |
| Reading every key back | 76 / 77 / 78 | 2.8: 0.7 GB from each server at 250 MB/s | 17 | 8 + 8 | 1 | 1 | 65 | Waiting for others: the machines had started their last scans after 27 / 31 / 34 s, and ended them after 51 to 73 s. Those slow scans were not traced |
| `verify` | 11 / 13 / 20 | Not counted | | | | | | Not traced |

| Single requests, p50 / p99 in ms | Write | Current read | Failed |
| --- | --- | --- | --- |
| Limit: the baseline at the median load machine | 9.1 / 43 | 6.2 / 39 | |
| The baseline at the slowest tenth of the load machines, at least | 18 / 95 | 15 / 101 | |
| The first 30 s | 43 / 406 | 37 / 373 | 4,246 of 24.0 million |
| **The next 35 s** | **40 / 209** | **36 / 190** | **None of 28.0 million** |
| The same at the median load machine | 38 / 154 | 34 / 128 | |
| The same inside all servers | 12 / 104 | 7.6 / 62 | |
| Inside the 170 servers with under 0.15 cores of steal time | 9.4 / 43 | 6.2 / 30 | |
| With faults | 40 / 475 | 33 / 348 | 25,133 of 124.0 million |

The power loss and the disks' stall failed no request. Of the failures, 25,061 were `overloaded`, 55 `unavailable` and 17 `outcome_unknown`.
Billing read 685 to 697 of its 700 bytes an operation. The largest node had 1,999 MiB of memory, of 2,048. The shards grew from 4,400 to 5,040.

In the 35 s, puts above 50 ms spent 88% of their time in replication. Such gets spent 73% on the leader's confirmation, and 13% in the queue of reads.

## What stands in the way

- **A zone's return.** It caused 18,900 failures, and without them the run would have had 99.995%. Three things happen within 5 s, and the run does not separate them.
  - A cut-off node's clock check [asks every node](../bugs/returning-zone-connects-to-every-node.md), so the zone opened 41,000 connections in 2 s. The other nodes went from 9 to 149 peers, and from 20,000 to 30,000 segments a second.
  - Leaders send 60 s of log, bounded only for each peer. On 60 machines, with a fiftieth of those connections, the return still raised the p99 to 786 ms for 2 s.
  - Nodes that this slowed handed all their leaderships to the one current successor. The two nodes that shed the most had just gone from 13 to 33 and from 5 to 40 leaderships.
  - The last two were [fixed later](../bugs/returning-zone-stalls-puts.md), and measured only on one machine.
- **The median request waits outside the node.** It takes 36 ms at the client and 7.6 ms inside the server, and it took 24 and 7.6 in the earlier run. The tunnel has 37% of the cores, and a runnable thread waits during 59% of the time.
  **That median is worse than before.** Reads at a timestamp had medians from 9 to over 50 ms on load machines with the same load and 2.9 busy cores of 8, which points to their own tunnels, but the queue was not traced. [Seven variants](../decisions/request-path-on-two-cores.md) of the request path did not lower it.
- **Placement has not come to rest after 220 s.** It copied 100 GiB during `parcel`. In the second rehearsal the p99 fell from 70 to 45 ms as such copies ended. A steady state at this size was not measured.
- **The controller moves most leaderships:** 8,200 of the 10,800 during `parcel`. The stall caused 1,620, and slow nodes 931, with 5 to 9 degraded at a time instead of 50 to 89. Loading and the splits caused 13,700 more.

## The rehearsals

Sixty two-core servers had the same load and data each, from 18 four-core load machines, with the same faults. `--tenant-exponent 1.5` gave them hot sets of over half the fleet's size. Each column is one run, on different hosts.

| | `154b7ee2` | With the first version of each change | With the fixes that followed the full run |
| --- | --- | --- | --- |
| Contended servers | 3 | 0 | 13 to 16 |
| Failed in the first 30 s; the next 35; with faults | 0.69; 0.57; 4.6% | None of 24.4 million | None; none; 0.004% |
| Write / read p99 in the 35 s; the baseline's | 270 / 274; 26 / 14 | 67 / 55; 17 / 9.5 | 85 / 74; 106 / 54, with 18 contended |
| Write / read p50 in the 35 s | 11 / 9.2 | 15 / 11 | 19 / 15 |
| The busiest node's requests a second, in those 35 s | 9,594 | 3,097 | 4,803 |
| Copied in the first 65 s, GB | 3.0 | 13.9 | 12.2 |
| Degradations; handovers | 175; 8,873 | 7; 5,363 | 110; 4,844 |
| Loading; reading back; `verify`, s | 230; 96; 25 | 89; 24; 13 | 100; 75; 18 |
| Histories that passed | 18 of 18 | 18 of 18 | 18 of 18 |

The last column had a larger share of contended servers than the earlier run on 432, and is the evidence that the gain does not need quiet hosts. All its 664 failures followed the zone's return, which raised the p99 to between 0.7 and 2 s for 9 s.

The first one reproduced the fleet's refusals, which no rig had done before. It showed three causes: a tenant's last shards stayed on one replica set, the partners of a busy node counted as slow and left it all the load, and two degraded survivors of a zone's loss could not relieve each other.

The separate gain of each change is in its decision, measured on one machine or in a model: [copies](../decisions/snapshot-pipeline.md), [small copies](../decisions/small-snapshots-as-batches.md), [placement](../decisions/fleet-placement.md), [leaderships](../decisions/lasting-leaderships.md), [the client's wait](../decisions/waiting-after-a-refusal.md) and [the order of a round](../decisions/reads-before-writes.md).

The five clusters took 38, 10, 26, 357 and 29 core-hours.

**Mistakes.** The load machines' results were cut to a size that the rehearsal had never reached. That lost the last phase's latency for each second and node, and the samples of the status. Its totals are whole, and its failures by time come from the progress lines.
The rehearsals were too small to show the connections of a returning zone.
