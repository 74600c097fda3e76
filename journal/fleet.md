# Running on 15 to 600 machines

## Problem and rig

Nothing had run on more than 6 machines. These runs used one-core virtual machines in three zones, with 20 replicas and 100,000 keys a node, real clocks set
across ±300 ms, retention 20 s, and a four-core load machine for every 10 nodes. A round trip took 2 to 3 ms. Speeds vary between runs, and up to twofold
between machines. Billing snapshots were replaced every 15 s. Every figure is one run.

The machines' traffic goes through a user-space tunnel on the same core. From about 800 operations a second a machine is saturated while the node has only
30 to 35% of it: the rest is the tunnel, the loop-device disk and 15 to 25% of steal time. In the node's profile system calls are 28%, and nothing else
is above 7%. So packets and syncs set every limit here. Framed TCP lowered the write and read p99 at 1,333 a second on 15 nodes from 86 and 63 ms to 60 and 43 ms.

## Checking histories where they are recorded

| Option | Consequence |
| --- | --- |
| Each process owns tenants | The first tenant has 10% of the traffic, more than one process can offer |
| Each process has its own hot keys | The hottest key would get a sixtieth of its load |
| Record only the keys that one process writes (chosen) | The traffic is unchanged. The hot keys, 20% of it, get only the inline checks |

The first two were rejected by reasoning. The read-back uses gets, because a scan would return every process's parcels to each.

## Scaling

After loading, each cluster ran 500, 900 and 1,333 operations a second a node, and then the lower rates for 20 s each. Write / current read p99 in ms:

| A second, a node | 15 nodes | 60 nodes | 201 nodes |
| --- | --- | --- | --- |
| 1,333 | 55 / 36 | 164 / 145 | 631 / 541, and 0.49% failed |
| 800 | 46 / 32 | 56 / 39 | 352 / 156, and 0.32% failed |
| 500 | 24 / 15 | 43 / 29 | 120 / 67 |
| 400 | 25 / 15 | 24 / 14 | 77 / 46 |
| 300 | **15 / 8.5** | 18 / 10.2 | 68 / 42 |
| 200 | **13 / 7.3** | 22 / 13 | 55 / 35 |
| 100 | **12 / 7.2** | **16 / 9.1** | not run |
| Node CPU per operation at 1,333 | 224 to 232 µs | 218 to 234 µs | 216 to 256 µs |
| Heartbeats a second, a node | 33 | 95 | 70 |

Bold rates met the limits. By that measure the goal of 85% is missed: 60 nodes reach a third of the rate of 15, and 201 nodes met the limits at no rate tried. At 1,333
offered, 201 nodes served 99.5% of it. The 201 nodes ran before the last five changes in the table below, and were not measured again. Earlier builds served
all of 4,000 a second a node on 15 nodes (write p99 145 ms, billing at half its rate), and refused some requests from 2,000 on 60.

## What broke

| Size | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 201 | The catalog's leader changed 26 times in five minutes, and balancing stopped | 1,000 reports a second, and 20 processes' fresh snapshots, each of which calls every shard | 250 reports a second; one process takes fresh snapshots. The next run had no unplanned change |
| 201 | Loading took over five minutes | All loaders queued at one shard, and refusals took its node's core. A split key needed 2,900 requests | Loaders pause after a slow write; keys are sampled 3.6 times as often; an empty replica weighs 64 MiB. Loading then took 3.7 minutes |
| 201 | Some nodes stayed overloaded for minutes | Refused requests are not counted, so those nodes looked light | Congested nodes take nothing and shed load |
| 201 | The catalog's followers gained and lost up to 70 replicas a minute | A wrong guess: charging the reports to all its replicas. They shed hot shards and were refilled with large cold ones | Only the leader is charged |
| 201 | 10 to 17 copies a second at 200 operations a second a node | Probably the previous row, and moves for merges | One such move at a time, plus one for each 100 nodes |
| 600 | `init` timed out | Every uninitialized node polled the seeds each second, on a new connection | The poll backs off to 16 s. `init` then took 2 s |
| 600 | Four catalog replicas never received the plan | Every node redialed them ten times a second | A redial needs a new call, and control retries slow with the node count. All 4,000 shards then served 14 s after `init` began |

The changes of one row, and those for one size, were applied together, so their separate gains are unknown.

## 600 machines

**The standard workload was not measured.** Its 60 million keys (200 GB with replicas) loaded in 7.5 minutes, but one node refused 18,000 to 46,000 requests a second
for four of them, and 2 of the 60 processes gave up after a minute of refusals. The others waited for those two until the barrier timed out. That was noticed too late to load again.

The remaining time went to `--tenant-exponent 0`: 9,000 more tenants with equal traffic and 6 million keys, which need no splits. That is easier than Zipf 1.0.
The provider had lost two of the machines by then.

| Offered | Succeeded | Write p50 / p99 | Current read p50 / p99 | Billing bytes an operation |
| --- | --- | --- | --- | --- |
| 180,000 for 12 s | 100% | 7 / 365 ms | 3 / 352 ms | 669 |
| 800,000 for 30 s | 99.962% | 59 / 672 ms | 41 / 639 ms | 528 |
| 480,000 for 150 s, with faults | 99.977% | 21 / 516 ms | 9 / 356 ms | 595 |

No rate met the limits. The worst node was always a replica of the catalog, with a p99 of 2.5 s in the first run and the 5 s timeout in the others. The load
machines used up to 3.2 of their 4 cores at 800,000, so they may have added latency. A node used 195 µs an operation, and sent 60 to 75 heartbeats a second.

Even between faults the slowest request of a second took 0.6 to 5 s, so outages shorter than that could not be told apart.

| Fault | 600 nodes: failed requests, slowest request | 15 nodes at 1,000 a second each: slowest request, none failed |
| --- | --- | --- |
| Power loss of one machine | None after it; 2.3 s | 1.06 s |
| Pause of 5 s | None; 3.0 s | 0.75 s |
| A clock 5 s ahead | None; 2.5 s | Under 0.25 s |
| 2 s disk stall in a zone | 486 over 10 s | 1.2 s |
| Loss of the catalog's leader | Not injected: the leader had moved, and the power loss hit a former one. 1,600 failed around it | 1.16 s |
| A zone cut off for 22 s | 11,000, or 0.12% of that period's; p99 2.9 s in the worst second | 1.65 s |

All 60 histories passed `verify`: 113 million records, which cover about 80% of the operations. So did the 20 of the second run on 201 nodes (96 million), with a power loss,
a zone's disk stall, a power loss of the catalog's leader and a zone cut off. No inline check failed in any run.

### Still broken at 600

- **The catalog's leader does not fit on one such core.** Idle, its machine is 42% busy. Under load it handles 4,000 to 5,000 packets a second each way, and the controller changed 14 times in 4.5 minutes.
- **Cleanup removed almost nothing during those 4.5 minutes.** The backlog grew to 152,000 writes a node, and was swept only after the load ended. The safe point failed to
  advance repeatedly; snapshots whose creation or deletion timed out may also have held it. The cause was not isolated. On 201 nodes at 1,333 a second the backlog stayed between 21,000 and 43,000.
- **A tenant with 10% of the traffic spreads slowly,** because its node must send snapshots while it is saturated. On 201 nodes its newest keys still overloaded their nodes at 1,333 a second.

Not tried: catalog replicas on larger machines that hold no data, reports that are aggregated on the way, and splitting a large tenant before loading it.

## 10 GB a node

Three two-core machines with `--memory 2GiB` held 1.5 million values of 6.5 KiB (9,715 MiB each), through `workload kv --key-exponent 0 --write-fraction 0`. In two runs the highest
`VmHWM` was 2,043 and 2,039 MiB, and 256 clients read 22,600 and 17,600 random keys a second. In the second, all three were killed and restarted under 500 reads a second: none failed,
and the slowest took 1.7 s. The first run's restart failed, probably because it began before the old process had exited.
