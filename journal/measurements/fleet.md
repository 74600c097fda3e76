# Running on 15 to 600 machines

The sections up to "600 machines" are the first series of runs. [The second](#second-series) addresses what that left broken.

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

### Left broken at 600

- **The catalog's leader does not fit on one such core.** Idle, its machine is 42% busy. Under load it handles 4,000 to 5,000 packets a second each way, and the controller changed 14 times in 4.5 minutes.
- **Cleanup removed almost nothing during those 4.5 minutes.** The backlog grew to 152,000 writes a node, and was swept only after the load ended. The safe point failed to
  advance repeatedly; snapshots whose creation or deletion timed out may also have held it. The cause was not isolated. On 201 nodes at 1,333 a second the backlog stayed between 21,000 and 43,000.
- **A tenant with 10% of the traffic spreads slowly,** because its node must send snapshots while it is saturated. On 201 nodes its newest keys still overloaded their nodes at 1,333 a second.

Not tried: catalog replicas on larger machines that hold no data, reports that are aggregated on the way, and splitting a large tenant before loading it.

## Second series

The stalled cleanup is in [safe-point.md](../decisions/safe-point.md#a-slow-leader).

### What reached the catalog's leader

A temporary counter in the dispatcher, with 300 nodes and 2,000 shards on one machine, two load processes and 6,000 operations a second. One run each.

| Source, a second | Before | After | Change |
| --- | --- | --- | --- |
| Reports | 266 | 49 batches | Followers collect them for 65 ms, and each changed route is sent once a batch |
| Requests to shards for each fresh snapshot | 2,000 in one burst | 0 | The caller reads the fresh timestamp |
| Leader transfers | 2.6 to 4.4, for as long as the load ran | 0, except after a split | Count balancing returned idle shards to busy nodes, and load balancing moved them away again |
| Data requests and their replication | A node's share | 0 | The catalog's nodes hold no data from 100 nodes on |
| Token polls, on 102 secured nodes | 102 | 0 | Report responses carry the log's length. A revocation reached all nodes in 1.03 to 1.13 s, in three trials |
| The audits' safe point reads, tenant lookups, changes | 4, 1, 1 | The same | |
| Directory requests | 0 | 0 | |
| TCP segments in / out, heartbeats and keepalives included | 749 / 508 | 238 / 173 | |

The guess that clients' lookups caused the 4,000 to 5,000 packets was wrong. A data node has 1,260 in and 1,100 out at 500 operations a second, so at 1,333 most of the
leader's were probably those of its data shards. Its 14 changes in 270 s are also close to one for each fresh snapshot, but that was not tested.

Relays on data nodes were rejected by reasoning: they would add to those nodes' p99, and do not know the leader. A longer delay would make every waiting connection send a ping.
A follower's load still grows with the cluster, to a quarter of all reports.

### Peers and copies

Balancing moved single replicas whenever no move of a whole shard was possible in that pass, and later moves copied the new pairs. The model had not shown it,
because its loads did not shift. These runs are on one machine, loading included, at 18,000 operations a second.

| Version | Nodes | Mean / most peers at the end | Replica changes |
| --- | --- | --- | --- |
| Before, three runs | 60 | 5.1 / 10, 5.6 / 12, 8.4 / 16 | 710, 684, 982 |
| New pairs only for a node that differs from its peers in size, and an overloaded node keeps its cool shards; alternately with the above | 60 | 2.2 / 5, 2.1 / 5, 2.0 / 2 | 567, 687, 602 |
| Also keep cool shards while a hotter one is moving (no clear gain, dropped) | 60 | 2.6 / 8 | 595 |
| Five reserved nodes, which leave zones of 38, 38 and 39 | 120 | 3.3 / 4 | 66 |
| The same, balancing from 300 requests a second a node in place of 500 (dropped) | 120 | 5.5 / 16 | 2,084 |
| Five reserved nodes and a spare one (chosen) | 120 | 2.0 / 2 | 51 |

The lower threshold took the busiest node from about 470 to 280 requests a second, for 30 times the copies.

### The largest tenant

The likely cause was the loaders. All 15,360 queued at one shard and retried every 100 ms, and the pause after a slow write was too short to stop that. Each process now has a congestion window for each tenant,
and its retries back off. The separate gain of keeping cool shards was not measured. A client that retries without backoff can still slow the spreading.

| Nodes | Keys | Loading | Most refusals a second, sampled every 5 s | Busiest node within 1.3 times the mean |
| --- | --- | --- | --- | --- |
| 201 | 8.0 million | 92 s | 135 | After 65 s |
| 243 | 9.7 million | 89 s | 0 | After 70 s |
| 600, packed | 2.4 million | 86 s | 0 | Never: the mean was 50, and splits stop at 500 |

The 201 nodes had loaded 20 million keys in 3.7 minutes before, so the mean rate is no higher; it reached 140,000 to 175,000 a second once the tenant had spread.
When the measured load began, the newest keys were hot for 20 to 30 s: the busiest node had three to five times the mean, and on 201 nodes 1,941 warm-up or background calls were refused.
It then stayed between 1.1 and 1.7 times the mean at 400 and 500 a second.

### Scaling again

The rig differed from that of the first series: 40,000 keys a node, a GC interval of 2 s, and a four-core load machine for every 15 to 17 nodes, which is too little for 1,333 a second.
Rates ran in descending order, after 45 to 70 s at the first. [The results](results-of-11d02b0.md#separate-machines) miss the goal. Histories were verified only on 15 and 600 nodes.
The figures for 201 lack one of 13 processes, whose file was not retrieved.

- **The rig has a cost that grows with its size.** On 201 nodes at 300 a second, the p99 of all operations averaged 54 ms in even seconds and 15 ms in odd ones. On 80 idle machines with no Driftproof process,
  a spinning loop lost 35 to 60 ms every 2 s, at the same moment on the four that ran it. The likely cause is the tunnel's probing of all its peers.
- Above 256 machines the tunnel keeps only the links in use, which is why 243 nodes ran, with 14 load machines. The period was gone.
- **Load machines then decided the p99.** At 200 a second, the eight with up to 0.12 cores of steal time saw a read p99 of 7.6 to 9.0 ms, five with up to 0.5 saw 10.5 to 13.2 ms, and one with 1.3 saw 34 ms.
  Without that one, 300, 200 and 100 a second gave 21 / 14, 16 / 10.2 and 14 / 8.7 ms, much as on 60 nodes. That selection was made after the run, and does not count.
- On the first 15-node cluster the median doubled from one second to the next and stayed high, for an unknown reason. It had one load machine.

### 600 nodes on 41 machines

Six four-core machines ran 30 load processes. The catalog's leader was moved to a known machine by draining before the load, and was confirmed a second before that machine lost power.

| The leader's machine | Busy | Packets a second, in / out |
| --- | --- | --- |
| 201 nodes, 100,000 operations a second | 22% | 288 / 220 |
| 243 nodes, 97,000 | 22% | 328 / 257 |
| 600 nodes, idle | 18% | 212 / 206 |
| 600 nodes, 30,000 | 18% | 368 / 280 |

These include a status and a list of all shards every 5 s. The followers were 15 to 30% busy. The safe point trailed by 22 to 47 s, as billing snapshots held it.
With 47 machines the tunnel has far fewer peers than with 660, so the 18% is not comparable with the earlier 42%.

Left as it is: in the first 10 s after `init`, while 600 processes started on 113 cores, the catalog needed three terms and one status request timed out.

## 10 GB a node

Three two-core machines with `--memory 2GiB` held 1.5 million values of 6.5 KiB (9,715 MiB each), through `workload kv --key-exponent 0 --write-fraction 0`. In two runs the highest
`VmHWM` was 2,043 and 2,039 MiB, and 256 clients read 22,600 and 17,600 random keys a second. In the second, all three were killed and restarted under 500 reads a second: none failed,
and the slowest took 1.7 s. The first run's restart failed, probably because it began before the old process had exited.
