# What copies, scans and idle nodes cost

This continues [placement-cost-and-benefit.md](../decisions/placement-cost-and-benefit.md), which left five targets missed. Unless a row says otherwise, a figure is one run of
`bench/run.sh shapes` with 12 one-core nodes, which share one disk of a 32-core virtual machine. *Contended* marks runs in which the host withheld 15 to 25% of the CPU time.
Six runs at 33 to 70% were discarded. Only the queue has the three alternating runs that would settle a small difference, and the changes were not timed one by one.

## Copies

The reported rise of the write p99 from 10 to 37 ms was mostly a second cluster on the same disk: alone, the same code went from 3.1 to 10.9.
The 49 MiB/s included the 5 s that a new node must first be healthy. Profiles and execution traces showed the rest.

| Cause | Change | Its own effect, from profiles on a shared machine |
| --- | --- | --- |
| Writes of 512 KiB held the receiver's only scheduler slot, 482 times in 4 s for over 1 ms | Writes of 64 KiB; `sync_file_range` gives up the slot | No longer among a receiver's five largest delays, on a calmer machine |
| The new node got leaderships while copies took 78% of its core | It takes none until they end | Not separated |
| Two system calls and an allocation for each value, and two buffers for each chunk | Adjacent values are one read; buffers are reused | Senders' CPU time from 1.8 to 1.0 s for 350 MiB |
| The page cache and the chunk size | `O_DIRECT` and chunks of 256 KiB. Not kept | Write p99 8.6 against 8.5 ms. `O_DIRECT` saved no CPU time, and would leave a hot shard's new replica cold |

| Write / get / scan p99, ms | Before the change of nodes | While shards are copied | MiB/s |
| --- | --- | --- | --- |
| Add, `8730992` | 3.1 / 1.9 / 4.7 | 10.9 / 7.9 / 14.0 | 175 |
| Add, now | 2.3 / 1.2 / 3.4 | 8.5 / 3.4 / 8.8 | 152 |
| The same, traced | 3.4 / 1.9 / 4.4 | 5.0 / 3.4 / 6.2 | 244 |
| The same | 4.7 / 2.7 / 5.5 | 9.1 / 4.3 / 9.9 | 166 |
| Decommission, `8730992` | 3.8 / 2.1 / 4.8 | 9.1 / 5.3 / 39.1 | 194 |
| Decommission, now | 3.1 / 1.8 / 4.5 | 7.4 / 4.0 / 5.8 | 249 |

The goal of 20% is now 0.6 ms, and is missed. In the traced run the log's syncs had a median of 0.44 ms and a p99 of 3.5 ms, because every node's log shares the receiver's disk.
Next came garbage collections of 23 ms, and the cleaner on the nodes that lost replicas. The flush at a removal and the ingestion did not appear. Separate disks were not measured.

## Scans of a queue

The guess was tombstones. The trace showed scans waiting in `Pace`, once for each of their 50 values: the reads of value files had missed the exemption of short scans.
Beside an export, the scan p99 was 57.8 ms at a write p99 of 14.0. It is now 8.6 at 8.3, in a run too short for cleanup, and 35.1 at 28.3 with cleanup, contended.
In three alternating runs with cleanup, on 6 nodes whose cores other work shared, it went from 41.8, 46.1 and 65.2 ms to 27.1, 14.9 and 26.7, at a write p99 of 15 to 22.
A current scan waits for the pending writes, so their latency is its floor.

Only a leader's scans recorded runs of deleted keys, so a new leader passed all tombstones of the retention period. Sending the runs with a handoff would not cover a failover, and
would have to be trusted. Instead each replica takes hints from one deletion in 1,021 and from an import, and verifies them with ordinary scans.
Behind 300,000 tombstones, on 3 nodes, the slowest scan in the second of a drain fell from 374 to 13.5 ms.
In `TestFirstHeadScanSkipsConsumedItems`, a first scan behind 40,500 tombstones visits fewer than 3,063 keys. A restart still forgets the runs.

## Idle nodes

An idle node made 900 context switches a second, and over half of its CPU time was the Go scheduler and its monitor thread. Reading `/proc/net/netstat` ten times a second took 11%.

| Percent of a core, worst of 3 nodes | 4,000 shards | 16 shards |
| --- | --- | --- |
| Two busy cores a node, before | 4.3 | 3.8 |
| Periodic tasks share wake-ups, the 20 ms tick stops while no timeout is near, and TCP counters are read only after traffic | 3.0 | 2.6 |
| Four idle cores a node, before | 5.0 | 3.9 |
| The same changes | 4.0 | 3.5 |
| And no link counts as busy, as the catalog's write each second makes it. Not kept | 3.9 | Not run |

`GOMAXPROCS` of 1 in place of 4 saved a further fifth. Switching it at run time was not built: a cold start would begin on one core.
What remains is ten heartbeats a second to and from each peer, and twelve syncs. 
A second series ran the clusters side by side, with 16 shards on four cores of a busy host. Each cell is the mean node over three periods of 8 s, against the first row of its series.

| Change | Percent of a core | Context switches a second | Kept |
| --- | --- | --- | --- |
| None | 6.2, 5.7, 5.4 | 560 | |
| Keepalives an eighth as often, and the other timers on the heartbeats' ticks | 6.3, 5.7, 5.3 | 527 | No |
| Pebble's scheduler without its ticker of 100 ms | 5.9, 4.8, 4.6 | 489 | No: only Pebble's tests may construct it |
| Heartbeats and leases three times as long | 6.5, 5.8, 5.7 | 516 | No |
| None | 6.9, 7.9, 7.4 | 532 | |
| A single exchange of Raft messages does not make a link busy | 6.1, 6.7, 6.1 | 465 | Yes |
| And without Pebble's ticker | 5.7, 6.0, 5.7 | 384 | No |
| And leases three times as long | 4.4, 4.6, 4.2 | 298 | No |

With 4,000 shards the kept build then took 7.7%, in one run on a host as busy.

The guess that longer leases would reach 2% was wrong: with every change together, the cost falls by only 40%. The kernel takes 70% of the time, and the runtime's monitor thread makes half of the context switches.

## Moving and bursty load

| Problem | Rule | Before | After |
| --- | --- | --- | --- |
| A burst moved a leadership, and the evening of counts moved one back | A rate that doubles counts after 10 s, or once a node of the shard is busy | 75 transfers in 4 minutes, 30 of them back, on 6 overloaded nodes | None in 24 s; `TestBurstsMoveNoLeadership` fails without the rule |
| On shared cores every node counts as busy, so that rule did nothing there | On a busy node the rate must also rise in two further reports, unless requests are refused | 122 transfers in 4 minutes, 51 of them back; 18 shards became 35 | No transfer and no split. Relief of a hot range may start a second later, which was not measured |
| A range at 40,000 a second jumps every 15 s, soon after its copies end | A load must outlast those that ended within a minute of causing a move, unless requests are refused | Copies of 135% of the written bytes, write p99 1,001 ms, 14,155 failed requests | 64%, 108 ms, 14,390 |

The last row predates the second, and is `--warmup 30s --duration 60s`, both at once and contended. The earlier 15% came from a run of 28 s. Three one-core nodes cannot carry that
range, so its tenant must be spread once, which is 450 MiB; 2% of the writes would pay for that in 40 minutes.

The shard count under a range that jumps every 30 s levels off, because merges match the splits:

| Run | Shards over time |
| --- | --- |
| 6 nodes, 2,000 a second, every 6 minutes | 16, 28, 31, 32, 34, 39, 37 |
| Simulated, 3 nodes, every 5 minutes | 6, 12, 12, 13, 14, 16, 15, 14, 12, 10 |

The first run predates both rules, and its machine had three times as many runnable threads as cores. It made 943 handoffs, which were not traced. The simulation made 1.5 for each jump, and no copy.

## One hot key

`--shapes hot_key,hot_key_followers --nodes 6 --warmup 3s --duration 8s`, contended. A tenth of the calls are writes.

| Calls a second | Its leader serves all | Any replica serves the gets |
| --- | --- | --- |
| 40,000 | Write / get p99 12.6 / 9.8 ms, 40 µs of CPU a call | 19.8 / 10.5 ms, 57 µs |
| 100,000 | 45% failed, and 15 handoffs | None failed; 55 / 55 ms, 23 µs |

A node of its own is cheaper until it is full. Followers answer only reads at a timestamp, so that remains the caller's choice.

## Two sets of peers

`44f336c` gave each node four peers at `init`, and `9fe7dfe` removed that.

| | One set | Two sets |
| --- | --- | --- |
| Write p99 before a kill at 30,000 a second, and from then to the end of the repair | 5.5 and 7.6 ms; 6.3 and 12.2 | 5.6 and 7.4 |
| Speed of the repair | 170 and 134 MiB/s | 267 |
| CPU time and peer messages for each call in those runs | 212 and 207 µs; 0.81 and 0.69 | 217 µs; 0.84 |
| The same at 16,000 a second without a failure, contended | 298 µs; 0.93 | 305 µs; 0.91 |
| At 80,000, contended | 99 µs; 0.44; write p99 14.7 ms | 87 µs; 0.31; 66.6 ms |

Contention enlarges batches, so the last two rows do not show the cost in messages. The 104 ms that prompted the trial did not recur. One set stays: it is within the limits during
a repair, needs half of the heartbeats, and half as many pairs of failures stop a shard.
