# The peak rate on 15 to 600 machines

This series follows [the one on one-core machines](fleet.md). **No size served 800,000 operations a second with 99.99% success under the workload's tenant skew.**
Every history that was checked passed.

## Method

Virtual machines in three zones, whose traffic goes through a user-space tunnel on their own cores. Real clocks were set across ±300 ms. Speeds vary between machines and between
runs. Nodes had 20 replicas each, retention of 20 s and a GC interval of 2 s. `parcel` ran with 9,000 tenants, `--audit-interval 500ms` and `--billing-interval 15s`, on one four-core load machine
for about 10,000 operations a second, or one eight-core machine for 80,000. Latencies are write/read p99 in milliseconds.

The baseline is a server that only forwards and syncs, at the same rate on the same machines. Alternating it with Driftproof was a mistake: an idle node's sweeps and cleaner take 0.1 to 0.9 cores,
which slows the baseline and flatters Driftproof. A baseline marked * has that error. The others ran before the keys were loaded, or with the nodes paused.
From the runs with 6 million keys on, a preliminary run of the baseline selected the slowest load machines (10 of 100, or 1 to 2 of 11 to 12), which neither side then used.

## 1,333 operations a second on each two-core machine

| Nodes | Keys | Driftproof, each period | Failed | Baseline | Packets received per operation (baseline) |
| --- | --- | --- | --- | --- | --- |
| 15 | 150,000 | 20.0/12.2, 22.3/16.0, 20.0/12.4 | 0 | 18.9/10.1\*, 17.9/10.6\*, 17.2/9.0\* | 2.2 (2.2) |
| 60 | 1.2 million | 25.9/17.2, 24.8/15.9, 27.4/16.1 | 0 | 15.0/11.6, 15.0/10.5 | 2.4 (2.4) |
| 252 | 5 million | 113/112, 120/116 | 0, after 12,112 in the warm-up | 60/57 | 2.55 (2.53) |
| 600 | 36 million | 381/252 | 0.80% | 54/48 | 2.88 (2.96) |

Only the last row ran with all the changes below (1b25c7f). At 60 nodes, `GOMAXPROCS=1` and forced rounds gained nothing.

At 252 nodes the p99 of single seconds ranged from 70 to 229 ms. One load machine had 1.3 to 1.4 cores of steal time; the median load machine measured 36/27 and 37/25, and 19/14 for the baseline.
In earlier runs the load generator's own GC, of 35 to 100 ms, also set the p99 of single seconds.

The 600-node row is one period of 30 s at 799,700 offered operations a second, after 80 s of warm-up. The medians were 11.3 and 5.6 ms, billing and churn kept their rates, and the garbage backlog stayed level.
Twelve nodes made all 192,898 refusals. Requests to the others had a p99 of 164 ms, partly because some load machines were saturated.

**The cause is inferred from per-second timelines and is not fixed.** The rate of the three nodes that receive the largest tenant's newest keys rises from about 4,200 to over 10,000 a second in 20 s,
and a split and a move take about 25 s. With 36 million keys that hot range drifts 8 times as fast as with 300 million, so the full data set may be easier; that is not measured. The same symptom had caused 5,179 refusals at 252 nodes.
It was attributed to the small key count and the pauses between periods, and the 600-node run, with more keys, showed that this dismissal was wrong.

### Faults

Each cell is the slowest request around the fault, or what could be observed where overload hid it. One run for each size.

| Fault | 15 nodes | 252 nodes | 600 nodes |
| --- | --- | --- | --- |
| Power loss that drops unsynced writes | 0.15 s | 0.72 s | 2.7 s, in a replica set that was already saturated |
| Power loss of the catalog's leader | 0.21 s | Within the noise of 0.9 s | New controller in about 1 s |
| Disk limited to 200 IOPS | 0.11 s | At most 0.24 s | Leaderships handed over in 3 s |
| 60 ms added to one node's link | 0.20 s | 0.39 s | Leaderships handed over in about 2 s |
| Two clocks of one replica set 1 h ahead for 6 s | 28,013 refusals, for the whole fault | 26,882 refusals, for the whole fault | Not separable from overload |
| One zone's disks stall for 2 s | 1.38 s | 1.44 s | 1.2 s |
| One zone is cut off | 0.62 s | 1.11 s; 2,470 failures after it healed | 1.8 s; no failure for 7 s, then 190,001 in the hot replica sets until the run ended |

The 112 s of faults at 600 nodes failed 451,665 requests (0.50%), with a p99 of 227/174. All 90 histories passed: 217.5 million records, about 80% of the operations. At 252 nodes all 32 passed, with 63 million operations.
The second run of the baseline at 600 nodes failed.

## 800,000 operations a second on four-core machines

| Nodes | Conditions | Driftproof, each period | Failed | Baseline |
| --- | --- | --- | --- | --- |
| 30 | 3 million keys, before the changes | 207/176 | 1.0% | |
| 30 | 3 million keys, coalescing, `--memory 8GiB`; billing read 600 of 700 bytes per operation | 61/37, 88/70 | 0, 0.4% | 28/20\* |
| 30 | The same with rounds of 3 ms, 4 workers and huge pages | 115/59 | 0.18% | |
| 30 | 6 million keys | 320/240, 532/385, 737/442 | 1.8 to 3.4% | 28/22 |
| 36 | | 223/184, 299/223, 340/248 | 0.4 to 2.0% | 34/27 |
| 36 | Tenants of equal size, which is not the workload; billing read 434 bytes | 69/48 | 0 | 34/27 |
| 48 | 1b25c7f, `--billing-concurrency 16` | 139/123 | 0.29% | 61/53 |
| 60 | The same | 89/79, 79/69 | 0.083%, 0.036% | 66/60 |

In three more periods a load machine collapsed at 80,000 a second with `--concurrency 32768`: at 48 nodes the p99 was 5,440 ms with 3% failed and 1,163 ms with 0.016%, and at 60 nodes 5,308 ms with 3.7%.
The earlier GC pacer and `GOMAXPROCS=3` made no difference.

### After the relief of hot ranges

Build 257e93e has the [faster splits and moves](../decisions/placement-hot-ranges.md), which were expected to end these refusals. **Both sizes refused more than before.**

Each size ran once: 6 million keys, `--memory 8GiB`, `--concurrency 32768`, `--billing-concurrency 16`, a warm-up of 60 s and three periods of 20 s.
The baseline ran before the keys were loaded, and selected 12 of 14 eight-core load machines. None of them collapsed. All 24 histories passed, with 95.1 million records at each size.

| Nodes | Driftproof, each period | Failed | Baseline | Billing bytes per operation, of 700 | Garbage backlog over 60 s, million writes |
| --- | --- | --- | --- | --- | --- |
| 30 | 606/483, 512/348, 754/541 | 7.5%, 4.4%, 6.4% | 36/26 | 508, 378, 255 | 21 to 32 |
| 60 | 116/93, 102/78, 103/79 | 0.18%, 0.36%, 0.047% | 53/49 | 700, 698, 702 | 16 to 15 |

The warm-ups had 2.5 and 1.0 million refusals, including those of background calls: about 5% and 2%, against 1.0 and 0.2 million in the earlier runs.

These runs do not isolate the build. They had other machines, 12 load machines instead of 10, and `--log-level debug` to record the leader transfers.
At 30 nodes billing also read 1.6 to 2 times as much as in the earlier run, whose `--memory` and `--concurrency` were not recorded. At 60 nodes billing was the same and the baseline was faster, so a regression is possible.

The next table covers the 70 s from the first period to the end of the last, with two pauses of up to 2 s. The client refuses more requests than the nodes do.

| Measurement | 30 nodes | 60 nodes |
| --- | --- | --- |
| Nodes that refused; their refusals | 25; 976,124 | 6; 47,031 |
| Share refused by a node that led a shard of the largest tenant with over 3,000 requests a second | 40% | 72% |
| Busy cores of the median machine; those of its node's process | 2.9; 1.9 | 2.5; 1.5 |
| Splits | 40 | 64 |
| Replica changes; Raft snapshots and their size | 157; 128, 8.3 GB | 154; 145, 4.5 GB |
| Leader transfers, accepted and refused | 400, 303 | 849, 19 |
| The earlier run's Raft snapshots and handoffs, approximately | 106, 284 | 0, 115 |

These nodes refused the most. Their rates include the refused requests.

| Nodes | Node ID | Refusals | Requests a second, mean and peak | Busy cores | Steal time, cores |
| --- | --- | --- | --- | --- | --- |
| 30 | 11 | 270,641 | 22,000, 41,900 | 2.9 | 0.37 |
| 30 | 22 | 159,556 | 28,900, 58,700 | 3.1 | 0.07 |
| 30 | 30 | 126,197 | 22,800, 50,000 | 2.8 | 0.35 |
| 30 | 26 | 69,718 | 17,100, 30,000 | 2.9 | 0.36 |
| 60 | 24 | 12,020 | 13,200, 27,200 | 2.7 | 0.08 |
| 60 | 11 | 11,204 | 16,300, 33,900 | 2.7 | 0.04 |
| 60 | 36 | 10,469 | 11,300, 20,000 | 2.8 | 0.03 |
| 60 | 32 | 8,525 | 6,300, 12,000 | 2.2 | 0.73 |

**Thirty nodes have almost no capacity to move load to.** A machine refuses at about 3.1 busy cores, of which the tunnel and other work take 1. Why the rest stays idle is not known.
Of the 30, 27 averaged over 2.8. Nodes with a third of a core of steal time refused at rates below the cluster's mean.

**At 60 nodes the largest tenant's last shard splits too late.** The shard list, recorded every 2 s, and the controller's log show two cases.

- It does not split while it moves, because `continueMove` clears `isReady`. A move replaces three replicas in turn, which took 19 s and 25 s for shards of at most 115 MiB. Meanwhile their rates rose from 5,000 to 22,900 and
  from 7,600 to 33,600 a second. Each leader, with almost no other load, began to refuse, and each split came as the move ended.
- It did not split on a slow leader. In the warm-up, a node with 0.4 to 0.9 cores of steal time refused 2,200 to 3,400 requests a second for over 20 s, with no action on the shard, whose reported rate was 7,000 to 16,900.
  By the code, an immediate split needs a leader with 4/3 of the mean rate, and refused requests do not count. That this rule delayed the split is inferred.

With 6 million keys that shard gains about 800 requests a second each second, over three times the 256 of the 600-node run and of the model. The full data set would drift 50 times more slowly; that is not measured.

Options that were not tried: splitting between the steps of a move, splitting at once when the leader refuses, and moving nothing when the target is as busy as the source.

## Large values, TLS and default settings

Six two-core machines with 8 GiB of memory and 25.6 GB of disk, at 1,333 operations a second each. 2.7 million keys of 6.5 KiB are 9 GB live and about 5.6 GB retained for each node.
The baseline, with TLS and the same values, measured 12.7/10.2.

| Measurement | Result |
| --- | --- |
| First period (c170d2c) | 31/21.5, no failure |
| Second period | 27.4/20.2; 0.75% failed with `disk_full` |
| Third period, with a rolling restart | 98/53; 0.98% failed |
| Gets at 8,000 a second, p50 and p99 | Cold 4.6 and 34 ms; warm 2.8 and 13 ms |
| Cold scans, beside cleaning and Raft snapshots | One reader 57 MB/s (83 repeated); twelve 180 MB/s (162 repeated) |
| Device bytes written per user byte | About 3.7 before the cleaner starts and 5.5 with it. `write_bytes` in `/proc/PID/io` is about 3 times too high |
| Peak disk use | 23.0 GB, 1.58 times the live and retained data, and limited by the disk |
| Adding a seventh node | 230 s for 11 GB; p99 of all operations 32 ms before, 55 during and 29 after; no failure |
| Repairing a destroyed node | 290 s including the delay of 60 s; 29, 57 and 32 ms; no failure |

Both histories passed, with 29.4 million operations. The run was not repeated after the two fixes that it led to.

## Changes

| Problem | Change | Gain |
| --- | --- | --- |
| A busy client wrote to its socket for nearly every request | It coalesces requests | 0.79 to 0.32 packets per operation (baseline 0.92). Together with GC changes, medians from 29/14 to 21/9.5 ms |
| A saturated machine's node reported 29% utilization, because the tunnel used the rest | Utilization counts all work on the cores | At 60 nodes the busiest served 2,000 to 2,250 operations a second instead of 4,100 to 4,500. No p99 gain: 23.8/16.0 and 22.8/16.6 without it |
| With that change, a cluster that was busy everywhere copied shards continuously | Other work counts only for a node above 4/3 of the mean rate | 332 placement actions instead of 597 at 36 nodes |
| The cleaner waited for a third of the value files to be garbage while the disk filled | It starts early on a nearly full disk | Not isolated |
| A restart of 1 s caused 88 Raft snapshots of 37 GB over 11 minutes, because the log kept 16 MiB for a stopped follower | The log keeps 1/32 of the data's size, from 16 to 512 MiB | Three nodes of 4.4 GB, restart of 5 s under load: no snapshot, no failure, slowest request 74 ms |
| Clocks within ±300 ms caused a warning, because offsets from different peers' medians were compared | The warning needs a directly measured skew | Covered by a test. Nodes that share no shard are no longer compared |
| The end of a bulk load could delay every move by 60 s for ten minutes | That delay expires once the next load has outlasted the bulk load | Not measured |

Moving a hot shard before it splits was tried and reverted: the 600-node model left the leaders' load 430% from the mean.

## Remaining problems

- A range of new keys can gain load faster than placement spreads it, and does not split while it moves. Refused requests do not count in a shard's rate.
- A degraded node hands all its leaderships to its peers even if they are saturated.
- `rescanHeldKeys` takes 5 to 7% of a busy node's CPU.
- A replica set with two wrong clocks refuses mostly with `overloaded` instead of `clock_skew`.
- Under load at 252 and 600 nodes, the cluster's status briefly listed shards as unavailable.
