# Two hours under faults

## Problem

`chaos` reported only totals, which hide a leak or a slow decline. Disk, memory, garbage backlog and latency should stay level for two hours.

One run with every fault cannot show that. It kills all nodes every 26 s and replaces a disk every 29 s, so no process and no data directory gets old.
Two clusters therefore ran side by side: one with every fault, and one without `kill`, `restart`, `kill-all`, `wipe` and `rollback`, whose five
processes lived for the whole run.

## Method

`driftproof chaos --duration 2h --rate 1200`, built from efaefcf plus the interval report. That predates the framed TCP transport and the later fixes of
splits and merges. Each cluster had 5 nodes with `--memory 512MiB`. Both, with their generators, shared 5 cores of a 32-core AMD EPYC virtual machine.
The aim was to leave those cores half idle, but they were only 23 to 33% idle, so latencies include waiting for a core. Unrelated benchmarks shared
the disk, at load averages up to about 100. Each configuration ran once.

A cell is the median of 15 one-minute intervals, and resources are the mean of the nodes. The memory in parentheses is the highest minute of any node.
Latency covers successful operations. Some fault is nearly always active, so the p99 is an outage that ended just inside the 1 s timeout, and only the p50 could show a decline.

## Every fault

| Minutes | Shards | Disk MiB | Memory MiB | Goroutines | Garbage backlog | Success | Write p50 / p99 ms | Read p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 15 | 55 | 43 | 110 (151) | 203 | 10,524 | 78% | 6.4 / 903 | 1.5 / 903 |
| 15 to 30 | 75 | 43 | 117 (175) | 197 | 11,301 | 78% | 5.6 / 898 | 1.4 / 903 |
| 30 to 45 | 75 | 45 | 110 (185) | 200 | 9,423 | 79% | 6.3 / 906 | 1.4 / 901 |
| 45 to 60 | 75 | 45 | 112 (160) | 197 | 7,120 | 80% | 4.3 / 908 | 1.0 / 902 |
| 60 to 75 | 75 | 48 | 113 (165) | 198 | 10,251 | 77% | 4.2 / 905 | 1.1 / 902 |
| 75 to 90 | 75 | 49 | 114 (183) | 193 | 8,188 | 80% | 4.7 / 902 | 1.1 / 900 |
| 90 to 105 | 75 | 50 | 110 (173) | 196 | 9,680 | 78% | 4.0 / 904 | 0.9 / 901 |
| 105 to 120 | 74 | 52 | 120 (171) | 201 | 9,409 | 81% | 3.3 / 896 | 0.8 / 893 |

Seed 1869673504042146713. Every check passed on 9.9 million recorded calls, and 77.8% of 8.6 million operations succeeded. There were 408 kills, 272 kills of
all nodes, 126 wipes, 126 rollbacks, 1,088 splits and 979 merges, among other faults.

## No restart

| Minutes | Shards | Disk MiB | Memory MiB | Goroutines | Garbage backlog | Success | Write p50 / p99 ms | Read p50 / p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 15 | 37 | 56 | 279 (300) | 229 | 9,849 | 89% | 5.1 / 885 | 1.2 / 877 |
| 15 to 30 | 73 | 58 | 293 (306) | 227 | 10,229 | 89% | 4.7 / 872 | 1.1 / 870 |
| 30 to 45 | 75 | 60 | 299 (316) | 226 | 9,944 | 88% | 5.2 / 887 | 1.3 / 878 |
| 45 to 60 | 75 | 60 | 301 (328) | 227 | 9,156 | 89% | 3.4 / 871 | 0.8 / 865 |
| 60 to 75 | 74 | 60 | 301 (340) | 227 | 6,384 | 89% | 3.9 / 878 | 1.0 / 873 |
| 75 to 90 | 75 | 62 | 304 (342) | 225 | 9,620 | 89% | 4.1 / 883 | 1.0 / 870 |
| 90 to 105 | 75 | 63 | 315 (342) | 224 | 10,200 | 88% | 3.5 / 876 | 0.9 / 875 |
| 105 to 120 | 75 | 65 | 324 (343) | 226 | 10,231 | 87% | 2.9 / 877 | 0.7 / 870 |

Seed 13676175093264401051. Every check passed on 10.3 million calls, and 87.9% of 8.6 million operations succeeded. There were 1,194 pauses, 795 partitions,
686 disk stalls, 1,473 splits and 1,354 merges, among other faults.

The p50 fell in both runs. Less contention from the rest of the machine is the likely cause.

## A later build

The same pair ran for 10 minutes at bf0cee7, with the framed transport, and passed every check: 77.2% and 88.6% of 720,000 operations succeeded.
Goroutines stayed at about 86 and 103 a node. That is too short to show level memory, because the caches were still filling.

## A repeat that failed

The pair ran again at 72707f3, on 6 cores. Without restarts, every check passed on 10.4 million calls in two hours.

With every fault (seed 5025777137942396723), the run ended after 45 minutes: 16 shards were still under-replicated 10 minutes after a rollback. Its history of 3.75 million calls passed.
The rebuilt node had been restarted while it created its storage, so it counted as a file copy, and it next started while its clock was one hour ahead. That version ignored
a copy until every member had vouched or a stamp passed the time of its start. One member was the node's own former ID, so the wait was an hour. Consistent with that, the same binary
repaired the kept directories within 25 s when it was started 90 minutes later. The cause is inferred from this and the logs, and was not reproduced.
Since 93b21f4 [no clock is involved](../reviews/merge-and-cleanup-review.md). At dc8a820, two runs of 20 minutes with every fault pass, one with that seed. They end before the point of the failure.

The run without restarts also sampled the nodes' memory. By half hours, the mean resident size was 274, 304, 315 and 319 MiB, and at most 346. Go held 243 MiB from the second on, and the engine 32 to 36.
The executable took 30 MiB, and `malloc`'s heap 34 and 64 MiB on two nodes: about twice the engine's use. So the growth outside Go is probably free blocks that `malloc` keeps.

## Three runs that pass

Each had three cores, beside simulations and benchmarks on the same machine and disk. Every check passed. A cell has the medians of the second and the last half hour, for one node.

| Build and seed | Faults | Calls | Disk MiB | Memory MiB | Garbage backlog | Write p50 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3fe5ca7, the seed that had failed | All, with 131 wipes and 132 rollbacks | 9.9 million | 42, 49 | 101, 105 | 2,650, 3,155 | 2.4, 2.3 |
| b61e86a, 183150610149939156 | All, with 125 and 126 | 9.9 million | 42, 48 | 102, 106 | 2,609, 3,183 | 2.4, 1.8 |
| b61e86a, 1298762876317423056 | No restart | 10.4 million | 57, 62 | 255, 262 | 2,829, 3,568 | 2.1, 1.6 |

Five earlier runs were interrupted after 10 to 23 minutes, with no failure, to start again on a newer fix. At 74fec58, 25 minutes with every fault pass too.

The backlog rose in nearly every quarter of an hour, by 39 to 49% in all, which looked like garbage that is never swept. But the live keys grow too, as below, and billing scans
read at a fixed rate, so they would hold their snapshots longer. Fresh clusters ran for 250 s to test that, three seeds of each size side by side.
With 10,000 keys the median backlog was 2,230, 2,260, 2,320. With 40,000 it was 2,920, 4,270, 3,620, in a sawtooth that kept falling back to about 2,500.
The key count alone thus covers the rise. The keys of these three long runs were not counted.

## What grew in the first runs

| Figure | Growth | Cause |
| --- | --- | --- |
| Shards | 12 to about 75 in the first 15 to 25 minutes | Splits take effect more often than merges, until the runner's limit of 64 added shards |
| Disk | 15% and 7% from the second quarter to the last | Live data. `parcel` does not repeat a failed delete, so its 10,000 keys became 45,905 and 30,878. Of those, 34,446 and 19,561 had a failed delete |
| Live Go heap, without restarts | 46 MiB at minute 5, 90 at minute 40, 93 at minute 115 | It looked like a leak at first. Heap profiles showed the cache of newest versions filling to its 64 MiB. Resident memory hides this, because the heap is at its soft limit from minute 10 |
| Memory outside Go, without restarts | 45 MiB at minute 10, 80 at minute 110. The busiest node stayed at 92 to 99 from minute 80 | **Not level, and not explained by a profile.** It rises in steps of about a memtable (32 MiB), so the engine is the suspect. Its budget is 256 MiB |
| Pebble's manifest | 14 KiB a minute | Pebble starts a new one at 128 MiB |
| The generator | 330 MiB to 430 by minute 90, and at least 4.9 GB while checking | Not profiled. It keeps state for each key, and `GOGC` is 800. Each history has 0.8 GB, and its check took 35 to 39 s |

The catalog stayed between 1,900 and 2,400 records, in four samples of each cluster. The garbage backlog moves between 6,000 and 11,000 writes with no direction.

One structure has no bound: a node keeps a tombstone on disk and a slot in memory for each shard that was merged away on it. After 1,354 merges
it was too small to show in the profiles.

## Runs that count the live keys

Each interval now counts all keys by keys-only scans, and `parcel` repeats a failed delete. Both runs used `--rate 1200`, ran once, passed every check, and got a count in all 120 intervals.
One run keeps three cores about 75% busy, so only the one with every fault had its own. The other shared 15 cores with tests, at `GOMAXPROCS=3` and load averages of up to about 70, so its latency says little.

Every fault, at d4e1961, with seed 15515984564099995363. It had 111 minutes, because the failure below took the rest.

| Minutes | Live keys | Shards | Disk MiB | Memory MiB | Goroutines | Garbage backlog | Success | Write p50 ms | Read p50 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 14 | 10,104 | 31 | 33 | 103 (150) | 255 | 2,252 | 72% | 7.4 | 1.5 |
| 14 to 28 | 10,388 | 31 | 34 | 105 (141) | 257 | 2,179 | 70% | 5.1 | 0.9 |
| 28 to 42 | 10,735 | 37 | 35 | 105 (149) | 254 | 2,404 | 76% | 3.2 | 0.7 |
| 42 to 56 | 11,002 | 43 | 36 | 109 (147) | 252 | 2,356 | 73% | 3.5 | 0.8 |
| 56 to 69 | 11,263 | 51 | 37 | 107 (146) | 251 | 2,319 | 73% | 2.7 | 0.6 |
| 69 to 83 | 11,401 | 61 | 38 | 113 (168) | 255 | 2,322 | 73% | 2.3 | 0.6 |
| 83 to 97 | 11,615 | 63 | 36 | 112 (153) | 254 | 2,347 | 73% | 3.4 | 0.6 |
| 97 to 111 | 11,928 | 60 | 36 | 108 (149) | 255 | 2,220 | 74% | 3.6 | 0.9 |

It recorded 9.4 million calls, and 71.6% of 8.0 million operations succeeded. There were 368 kills, 248 kills of all nodes, 125 reboots, 99 wipes, 162 rollbacks, 796 splits and 716 merges, among other faults.
The slowest repair took 52 s. Success is below the earlier 78%. The schedule has since gained reboots and slow nodes, but no run has separated their effect from that of the build.

No restart, at 627ea2c, with seed 17445453862625342193:

| Minutes | Live keys | Shards | Disk MiB | Memory MiB | Goroutines | Garbage backlog | Success | Write p50 ms | Read p50 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0 to 15 | 10,232 | 39 | 54 | 238 (258) | 240 | 2,470 | 88% | 4.2 | 0.9 |
| 15 to 30 | 10,345 | 64 | 54 | 250 (260) | 242 | 2,508 | 88% | 6.7 | 1.4 |
| 30 to 45 | 10,727 | 65 | 55 | 250 (260) | 240 | 2,520 | 88% | 7.1 | 1.3 |
| 45 to 60 | 11,148 | 60 | 55 | 251 (261) | 240 | 2,561 | 89% | 5.3 | 1.1 |
| 60 to 75 | 11,542 | 67 | 56 | 251 (261) | 242 | 2,512 | 88% | 4.6 | 1.0 |
| 75 to 90 | 11,473 | 60 | 56 | 251 (261) | 239 | 2,518 | 88% | 2.3 | 0.6 |
| 90 to 105 | 11,545 | 64 | 57 | 252 (261) | 241 | 2,541 | 90% | 3.5 | 0.8 |
| 105 to 120 | 11,483 | 63 | 57 | 252 (262) | 240 | 2,600 | 89% | 3.9 | 0.8 |

It recorded 10.8 million calls, and 87.3% of 8.6 million operations succeeded. Memory and backlog are level. The disk rose by 3 MiB a node, of which the added keys explain well under 1 MiB.
Pebble's manifest, at the rate measured above, would add 1.6 MiB. The files were not examined.

The keys still rise by 12 to 18%. A tenant's parcel count is a random walk with a floor of two, so the sum drifts upward. After 58 minutes with every fault, the scans counted 11,125 keys.
The history then had 11,109 keys that no delete had been sent for, and 15 whose delete was pending. So the generator accounts for the growth.

### A wipe right after a reboot

The first run with every fault, at 627ea2c with the same seed, failed after 14 minutes: a wipe was not repaired within 10. The schedule was meant to keep reboots and disk losses apart,
but a reboot ended once the process answered HTTP. Another node was wiped 75 ms before the rebooted one had opened its store. Five shards then had one unconfirmed replica and one lost one,
and waited for an operator, as documented. On a copy of the directories, the status named the node, `cluster declare-lost` repaired all five, and `cluster check` passed.
A reboot now lasts until all replicas agree, and fails the run if that takes 10 minutes.

## The interval report

Latency comes from following the workload's history file, so the workload needed no hook, and the figures are those of the calls that are checked. The cost is a
lag of one block. The comparison of quarters is not a check: in a 15-minute run the caches were still filling, and memory rose by a third.

## The stored-format test

Nodes refuse to serve data from their future, so the fixture of `test/compatibility` was written with clocks in 2020. Its retention and snapshots cannot
expire, because both also count the cluster's running time. Six encodings were changed in turn: the escaping of keys, the tags of retry records and of the garbage index,
the log's checksum, a catalog prefix and the backup's byte order. The test first missed the garbage index. The wrong guess was that a merge had rescanned the garbage;
in fact a history hides collected versions whether or not they are swept. The test now requires each node to report 1,000 swept tombstones, and catches that too.
