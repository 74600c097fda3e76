# The storage engine's share of the main job

## Problem

The goal is 35 µs of CPU for an operation, from about 58, and storage is the largest part. Earlier profiles had only the benchmark's retention of 20 s.
At the default of 15 minutes a node has far more keys than cache, and 0.6 retained versions for each key instead of 1.7.

## Roofline

A replica applies 0.75 writes for each operation. These are estimates for one write of 1 KiB, with its share of reads, if nothing but the work itself were done.

| Work | µs |
| --- | --- |
| One insertion and one deletion in a skip list, at about twelve cache misses | 1.3 |
| Two copies of the value, its checksum, and its write to the page cache | 0.7 |
| Two entries, each rewritten twice at 0.3 µs | 1.2 |
| A third of a get: one seek and one read from the page cache | 1.2 |
| 0.9 scanned values, one read each | 1.4 |
| Sum | 5.8, or 4.4 an operation |

**The engine takes six to seven times that, and the changes below take off a seventh.** The rest is spread over Pebble's skip list, block cache and tables, and is mostly memory latency.

## Method

The machine was a 32-core EPYC virtual machine with one shared L3 cache, a load average of 20 to 130, and no hardware counters. Its times are up to twice those of an idle one.

| Rig | Shape |
| --- | --- |
| Cluster | `parcel --nodes 3 --shards 20 --rate 21000` on one core each, with a profile of one node for 20 s. *Short* has 163,840 keys and a retention of 10 s. *Default* has 700,000 or 800,000 keys and 25 or 30 s. *Large* has 6.5 KiB at 9,000 or 12,000 a second |
| Engine | `BenchmarkParcel`, with up to six variants at the same time on one core each. Equal variants differ by up to 10% |

## Where the time went

Percent of a node's CPU before the changes, in two runs each.

| Part | Short | Default | Large |
| --- | --- | --- | --- |
| Gets that miss the cache of newest versions | 5.1, 4.7 | **16.4, 15.7** | 4.1, 3.8 |
| Compactions | 6.9, 7.3 | **12.0, 12.6** | 1.3, 3.8 |
| Scans | 2.2, 5.8 | 7.3, 5.5 | 2.0, 2.4 |
| Planning sweeps | 7.0, 8.0 | 6.5, 8.7 | 2.3, 2.9 |
| Commits to the memtable | 7.6, 6.4 | 3.6, 3.6 | 4.6, 3.6 |
| Flushes | 4.4, 3.6 | 2.8, 2.1 | 0.7, 1.7 |
| The cleaner | | | 5.3, **12.3** |
| The log's writes and syncs | 7.9, 7.6 | 7.3, 8.1 | **14.3, 11.4** |
| All of storage | 49, 51 | 64, 65 | 44, 49 |

The default retention changes the ranking. Its gets miss Pebble's block cache, where the lookup, allocation, insertion and eviction take four times as long as the read from the page cache.

## Changes

| Change | Its own gain | Cost |
| --- | --- | --- |
| Batches [extend the last garbage record](../decisions/garbage-index.md#small-batches) | Engine, default: 55.4 to 47.4 µs | A larger entry in the memtable |
| A base level of four memtables instead of eight | Engine, default: 43.8 to 41.7 and 46.8 to 41.4 µs. Short: 35.0 to 33.5. Peak space 3 to 9% lower | Another level at some sizes |
| The cleaner [keeps more garbage on a spacious disk](../decisions/value-files.md#garbage-on-a-spacious-disk) | Engine, large: 55.4 to 43.0 and 52.2 to 43.3 µs | Up to a third more space |
| 64 sampled bytes that look random skip the trial compression | That took 1.4% of a node at 6.5 KiB. Not timed alone | A value that repeats a random block is not compressed |
| The log [syncs its next segment in advance](../decisions/raft-log.md#preparing-the-next-segment) | Two syncs fewer at a switch, by count. Latency was not measured | |
| Sweeps step over adjacent inserts; filters and indexes | [Below](#many-small-keys) | |

| All changes together | Before | After |
| --- | --- | --- |
| Engine, default, µs a write | 51.0, 48.2, 49.2 | 41.3, 43.1, 41.9 |
| Engine, short | 39.0, 40.7, 38.0 | 32.9, 35.2, 36.4 |
| Cluster, default: storage's share, and µs an operation | 65%, 112 | 58%, 111 |
| Cluster, short | 51%, 79 | 52%, 95 |
| Cluster, large | 49%, 173 | 47%, 153 |

The cluster's rows are single runs without the smaller base level, while the load average moved between 20 and 106. **They show no gain at the short retention, and only the shares can be compared.**

## What did not help

| Attempt | Result |
| --- | --- |
| Value files from 128 bytes on, with a cleaner that starts at 55% | Cluster, default: storage fell from 64 to 54%, but neither the cleaner nor a large compaction had run yet. Short: 49 to 51%, with scans at 9.8%, since each value costs two system calls |
| No compression of keys and indexes | Engine, default: 9%, 7% and -2% less CPU, and 7 to 11% more bytes written. Small values, which stay in the tables, would take more space |
| MinLZ instead of Snappy | 5% more CPU |
| A level 0 threshold of 8 | 7%, 6% and 8% less CPU at the default retention, and none at the short one. Compactions fall from 25 to 19%, and reads and sweeps rise |
| A threshold of 6, with the smaller base level | 1 to 2% less than that level alone |
| That of 8, with a base level of 32 memtables | 7% more |
| A predecessor table of an eighth or a twelfth of the memory | 6% less, and no change |
| Blob blocks of 2 KiB with key blocks of 8 KiB | 8% more |
| Index blocks of 4 KiB | 10% more. Those of 32 KiB cost nothing |
| Huge pages for `malloc` | 9% less, and no change |
| No compactions for dense tombstones | None had run |
| Cleaner cycles that free 1,280 bytes a key instead of 256 | Engine, large: 7 to 8% less CPU and 1 to 3% more bytes. The disk binds first there |

Pebble was not forked. A compaction filter could save at most the sweep and the compaction of its deletions, about a fifth of the engine's time, and the garbage index would have to stay
to list changes by time. Reading blob values past the block cache also needs a fork, and is estimated at a tenth.

## Many small keys

Three nodes with `--memory 256MiB` shared six cores with their load, on tmpfs. They loaded keys with values of 64 bytes in order, with 5 s of uniform overwrites at each size. Each figure is one run.

| Uniform gets a second, straight after the load | 3 million keys | 10 million | 30 million | 30 million, 9 s later |
| --- | --- | --- | --- | --- |
| Before | 115,000 | 48,300 | 7,600, on eight cores of another machine | |
| After | 119,500 | 76,400 | 42,900 | 80,800 |

The goal of 100,000 is missed on these six cores. There were three causes, and the first two changes were not measured apart on the cluster.

- The sweep sought each inserted key, and found nothing to delete. That was 41% of a node at 10 million keys, and is 10% at 30 million now. After eight such keys it steps a cursor instead, until a key is not adjacent or has an older version.
- A miss read an index block of 256 KiB, or a table's whole filter. Index blocks now have 32 KiB, and gets skip the last level's filters once the tables are 16 times the engine's memory. An absent key then costs a data block.
- Loading outruns compaction, which left a read amplification of 19. This remains: delaying writers by the depth of level 0 was not tried.

The size of the store was a wrong guess. `BenchmarkGetBeyondCache`, which lets compactions finish and does not sweep, took only 25 µs a get before these changes.
Index blocks of 4 KiB gave 20 µs there, and tables of 3.5 MiB on all levels 34.
