# Where the time goes on one machine

## Method

The rig is `parcel --nodes 6 --cores-per-node 3 --shards 40 --memory 768MiB --keys 983040 --warmup 24s --duration 15s` on an otherwise idle 32-core EPYC virtual machine. All six nodes share its one disk, and the round trip between them is 2 ms.
A throwaway build timed each phase of every fourth request on the machine's one clock, and wrote each second's histograms of syncs, cycles, rounds and background work. The shares of the cores come from `/proc/stat`, and their division from a profile of one node.
Each column is one run, from which the host took under 3 core-seconds. That build has the [check of the time slice](../decisions/time-slices.md#ending-a-slice-between-ticks) by `sched_yield`.

The *limit* of a latency is the injected round trip, plus 0.3 ms for the sync of a write. That of the CPU time is the computed floor of 16 µs. That of the disk is three copies of each value.

## The table

A phase's cell is its median, its p99, and its mean among the slow requests, in ms. Those are the reads above 9 ms and the writes above 15 ms.

| A second a core | 13,500: passes 2 of 3 | 15,000: fails | 20,000 on tmpfs: passes once | Limit |
| --- | --- | --- | --- | --- |
| CPU time for an operation | 48.8 µs | 49.7 µs | 35.9 µs | 16 µs |
| Bytes written to the disk; for each user byte of a replica | 243 MiB/s; 1.47 | 299 MiB/s; 1.63 | | 1 |
| **Current read**, p50 / p99 | 4.2 / 7.9 | 4.6 / **11.4** | 4.4 / 9.6 | 2 |
| Share of slow reads | 0.3% | 1.5% | 0.8% | |
| From its arrival to the call, in the generator | 0.04 / 0.6 | 0.05 / 0.9 | 0.04 / 0.5 | |
| In the client's batch | 0.10 / 0.7 / 0.6 | 0.14 / 1.2 / 0.7 | 0.11 / 0.7 / 0.5 | |
| In the socket, until a round reads it | 0.33 / 1.0 / 1.0 | 0.35 / 1.4 / 0.9 | 0.34 / 1.3 / 1.1 | |
| Admission, and the wait for the worker | 0.07 / 0.7 / 0.7 | 0.08 / 1.1 / 1.8 | 0.07 / 0.9 / 0.7 | |
| The probe's round trip, during which the read runs | 3.2 / 4.9 / 5.6 | 3.4 / 6.6 / 9.6 | 3.3 / 5.7 / 5.9 | 2 |
| Until the response is written | 0.10 / 1.0 / 0.9 | 0.13 / 1.4 / 0.8 | 0.12 / 1.3 / 1.0 | |
| Until the caller has it | 0.15 / 0.6 / 2.0 | 0.17 / 1.0 / 1.4 | 0.16 / 0.6 / 1.6 | |
| **Write**, p50 / p99 | 7.2 / 11.9 | 8.3 / **72.7** | 6.5 / 12.7 | 2.3 |
| Share of slow writes | 0.1% | 14.7% | 0.2% | |
| The wait for a write round | 0.66 / 1.8 / 1.6 | 0.68 / 2.3 / 0.9 | 0.66 / 2.1 / 2.1 | |
| Replication and sync | 5.7 / 8.9 / 11 | 6.5 / 70 / 36 | 4.8 / 8.3 / 10 | 2.3 |
| One `fdatasync`: median / p99 / longest | 0.74 / 2.3 / 8 | 0.90 / 8.5 / 57 | 0.06 / 1.0 / 6 | 0.3 |
| **The nodes' cores:** computing | 48% | 59% | 56% | |
| Sending and receiving | 9% | 8% | 8% | |
| Writing and syncing the log | 4% | 4% | 2% | |
| Idle while a thread waits for the disk | 8% | 8% | 0% | |
| Idle, waiting for the next round | 24% | 15% | 28% | |
| Share of the time with a request at the disk | 84% | 87% | | |
| The busiest node, in cores | 2.02 | 2.42 | 2.29 | |

A write's other phases are like those of a read. `/proc/stat` accounts for only 93 or 94% of the cores' time.
At 13,500 the CPU time is three times its limit, and a read's median twice. Most of that CPU time is paid for each round or sync, which is why it falls with the rate.

## Without the instrumentation

The builds alternated, each with its own load generator, after 40 GiB of the machine's memory had been touched. A cell has the write and the read p99 in ms. Rows with 12,000 and 20,000 are of commit `b1016549`, and the others of `f9f44bc0` on another machine.

| A second a core | This build | µs | Passes | `b6f5f55`, which passed none | µs |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 16.9 / 9.6, 13.8 / 8.5, 12.3 / 7.6 | 60, 56, 55 | **3** | 110 / 22, 1,311 / 1,278, 393 / 365 | 61, 61, 56 |
| 13,500 | 12.3 / 7.7, 12.0 / 7.4, 46.6 / 8.3 | 52, 49, 49 | 2 | 78 / 20, 118 / 109, 17 / 15 | 53, 54, 55 |
| 15,000 | 23.8 / 10.1, 21.0 / 9.5, 15.4 / 9.9 with 663 billed bytes | 48, 49, 50 | 0 | 217 / 215, 141 / 139, 111 / 42 | 52, 52, 51 |
| 20,000 on tmpfs | 22.8 / 18.9, 17.7 / 14.1, 17.2 / 13.3 | 39, 39, 39 | 0 | 38 / 35, 47 / 46, 24 / 24 | 40, 40, 39 |

The traced run on tmpfs was therefore not repeated. It had another machine, an earlier commit and `sched_yield`, and which of those matters is not known.
The earlier misses at 12,000 were probably stalls of the disk, which no change has removed, so the higher passing rate is only partly a gain of the store.

## Why the slowest were slow

**Writes stall in the shared disk.** In seconds 27 to 29 of the failing run, the longest sync of a second rose from 6 to 57 ms. Such periods last 2 to 8 s, with syncs of 30 to 260 ms, and mostly begin 9 to 14 GiB into a run.
A run that wrote 336 MiB/s had none, and one that wrote 249 had one. A long stall fills the generator's 8,192 calls, and then delays the reads too.

| Suspect | Test, of one run unless stated | Result |
| --- | --- | --- |
| The device, for new data | Without Driftproof, six processes append 64 KiB and sync it, at 280 MiB/s in all | **After 11 GiB it took only 107 to 235 MiB/s for 11 s, with syncs of up to 119 ms** |
| | The same at 230 MiB/s; at 280, overwriting 768 MiB | No sync above 7 ms in 55 s; above 5 ms |
| Discards of deleted tables | The engine deletes no file | The stalls remain. Those two runs had much steal time |
| Creating, switching or dropping segments | Timed | Under 1% of the time. On a quiet host a switch takes at most 7 ms outside a stall |
| Pebble's write stalls | Counted | None in any run |
| The sweep, the cleaner, the collector or the window | The same load on tmpfs, six runs | No sync above 10 ms |

Of the 290 MiB/s at 15,000, the values are 184. The log adds about 46 for keys, sector headers, padding and the file's metadata, and flushes and compactions about 60.
At 6.5 KiB and 3,000 a core, the nodes wrote 1.2 bytes for each user byte, at 285 MiB/s. Every second but four had a p99 of 20 ms or less, and a stall of 3 s failed the run. The cores were half idle, at 165 µs an operation.

**Reads wait for a core,** mostly during the probe, which passes three rounds and three cycles of workers. [Checking the time slice](../decisions/time-slices.md#ending-a-slice-between-ticks) took 0.2 to 0.6 ms off their p90.
Steal time outweighs everything else: seconds with over two core-seconds of it mostly had a p99 of 20 ms or more.

**The load generator pauses** for its own collector, for 11 to 29 ms about every 7 s, which uses about a third of the 1% that may be slow. Forcing a collection every 2 s shortened each pause to about 12 ms, and raised the p99.

**The slow start after loading is the generator's too.** On a new virtual machine, its arrivals were 37 to 196 ms late for the first 6 to 8 s, while the nodes' cycles and syncs were normal.
That is the time in which its heap first grows to 3.4 GiB. Later runs, and a first one after the memory had been touched, have only a slow first second.

## What stands in the way

1. **One disk for six nodes.** 20,000 a core is 245 MiB/s of values alone, and the disk is reliable only up to about that. Overwriting did not stall, but at the default retention no segment is free for the first 15 minutes.
2. **The read limit,** from 15,000 on. The cores are then 70% busy, and the profile is flat: workers 33%, socket calls 12%, scans 6 to 13%, flushes and compactions 9%, sweeps 3 to 7%, the log 6% and gets 5%.
3. **Moves of replicas,** which about half of the runs from 15,000 on had. Each installation flushes and ingests. Level 0 then reached up to seven sublevels while one compaction took 5 to 7 s, workers paused for up to 2% of the time, and billing fell to about 600 bytes.
   Serving reads during those pauses was not built, because they also pace the replay of the log and the writes that a shard has queued.

## At 15,000 a core, with reads first

**15,000 is still missed, mostly by the writes, and more often by the newer server. No cause was found in it, and one is not excluded.**
The newer server is that of "Record the fleet's run at cluster version 5, and what a zone's return costs". In it [reads go first in a round](../decisions/reads-before-writes.md), among many other changes since `154b7ee2`.

One machine made 20 runs, with the servers in the order old, new, new, old. Each four runs shared a load generator, in turn the newer one, which loads the keys 6 s sooner, and the older one.
A warm-up run of the newer build preceded them, with 21 / 12.7. A script read the nodes' metrics and `/proc/diskstats` every 2 s. A pair is the write / read p99 in ms, and is bold if the run met all limits.

| Ten runs each | `154b7ee2` | The newer server |
| --- | --- | --- |
| With the newer generator | 89 / 15.7, **15.1 / 9.98**, 103 / 17.9, **14.2 / 9.1**, **13.6 / 8.6**, 745 / 655 | 16.3 / 10.1, 84 / 10.9, 85 / 19.7, 152 / 61, 43 / 9.5, **15.7 / 9.2** |
| With the older generator | 21 / 10.6, **15.1 / 9.3**, 15.9 / 10.2, **15.6 / 8.7** | 131 / 36, 188 / 92, 22 / 9.0, **14.2 / 8.6** |
| Runs that missed the write limit | 4 | 7 |
| Current read p50, ms; its limit is 2 | 4.42 to 4.93 | 4.22 to 4.54 |
| Write p50, ms; its limit is 2.3 | 7.7 to 14.3 | 7.8 to 19.5 |
| CPU time for an operation, µs; its limit is 16 | 47.4 to 50.9 | 46.6 to 50.1 |
| Splits; handoffs, in all runs | 21; 197 | 10; 110 |
| Raft snapshots; their GiB, in all runs | 78; 3.1 | 54; 2.2 |
| GiB written; millions of log syncs, in all runs | 152.0; 1.97 | 151.7; 1.94 |
| A run's highest compaction debt, MiB on six nodes | 699 to 1,150 | 641 to 895 |
| The logs at a run's end, MiB on six nodes | 640 to 1,200 | 640 to 1,456 |
| Time that the virtual CPUs waited for the host in a run, s | 0.7 to 4.7, but 21 and 11 in the runs of 89 and 103 ms | 0.6 to 4.8 |

| Suspect | Result |
| --- | --- |
| The controller splits or copies more | It does less. Two of the newer server's stalled runs had no snapshot, and its run with the most, 18, met the limits |
| Logs that are kept for learners | Those two runs had no copy, and so no learner |
| The faster loader | 7 of 12 runs missed the write limit with it, and 4 of 8 without |
| The order | 6 of 10 first runs of a pair missed it, and 5 of 10 second runs |
| The reordered cycle of a worker | Not isolated. The syncs and the bytes are the same, and the code of the log is unchanged |
| The device | In all nine runs with a write p99 above 40 ms, its mean time for a write rose from 0.2 ms to between 0.4 and 10 ms during the stall. After the loading, it stayed within 0.3 ms in the others |

Chance alone gives a difference like 7 to 4 in 37% of such series (Fisher's exact test, two-sided). But three earlier series, without each machine's first run, had 7 misses in 11 runs against 1 in 8, with write p99s of 28 to 128 ms against 79.
Their virtual CPUs waited for 0.6 to 16 s in a run, and once for 56. All four together have 14 of 21 against 5 of 18, or 2.5% by chance, which overstates the evidence, since the earlier series raised the question.
Six of the newer server's runs stalled in their last 4 s, about 14 GiB into the run, and one of the older server's. That is unexplained: samples of 2 s cannot tell a slow device from a short burst of writes.
The next experiment should trace the device's requests in those seconds, and run the newer server with the earlier cycle.

A node writes 23.5 MiB/s of log and 7.1 of tables for 22 of values, so no setting of the tables can save much. A series in which the CPUs waited for 94 to 305 s failed in all six runs, also with almost no garbage collection.

| Part, in % of a two-core node of `154b7ee2` on a shared machine | 1 KiB, 15,000 a core, 41 µs | 6.5 KiB, 4,000 a core, 125 µs |
| --- | --- | --- |
| Workers; their commits to the memtable | 33; 7 | 31; 4 |
| Writing and syncing the log | 9 | 19 |
| Socket calls | 8 | 13 |
| Flushes and compactions | 10 | Below 1 |
| Scans; gets that miss the cache | 9; 4 | 1; 3 |
| Sweeps; estimates of sizes | 3; 2 | 3; 3 |
| Go's scheduler | 4 | 8 |
| Allocation, within the other rows | 8 | 8 |

| Change | Its own gain in the read p50; in the p99 of 250 ms, in two runs |
| --- | --- |
| Rounds start through the poller too | None; 0.6 and 1.2 ms |
| Probes precede a round's writes | 0.2 and 0.3 ms; 1.3 and 1.0 ms |
| Workers write the confirmed responses | 0.3 ms; 1.0 and 1.9 ms |

The gains do not add up: all three together took 0.8 to 1.8 ms off that p99.

A last series alternated with `4d6a9338` on a contended host. Each build met the limits at 12,000 in its one quiet run. A cell is the write / read p99 in ms.

| | `4d6a9338`, 12,000 | Reads first, 12,000 | Reads first, 13,500 |
| --- | --- | --- | --- |
| Latency | 41 / 22, 35 / 19, **12.9 / 8.5** | 40 / 24, **13.3 / 7.9**, 23 / 12.4 | 74 / 45, 33 / 9.1, 69 / 51 |
| CPU time for an operation, µs | 55, 55, 54 | 51, 57, 57 | 47, 52, 52 |
| Time that the virtual CPUs waited for the host, s | 206, 338, 4 | 630, 18, 228 | Included on the left |

## What did not help

`BenchmarkParcel/default-retention`, twice each, with all variants at the same time on a busy machine:

| Variant | µs a write | Bytes a byte |
| --- | --- | --- |
| Shipped, two copies | 33.7, 35.9; 32.9, 35.9 | 2.23 |
| A level 0 threshold of 6; of 8 | 32.7, 35.3; 33.5, 35.6 | 2.15; 2.12 |
| That of 8, with a base level of four memtables | 33.8, 37.4 | 2.17 |
| A scan steps over 20 versions instead of 4 before it seeks | 34.0, 35.9 | 2.25 |

The thresholds save 4 to 5% of the bytes, but keep level 0 at the depth from which workers pause.
