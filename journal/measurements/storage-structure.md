# Structural options for the storage engine

## Problem and method

After [two rounds of tuning](storage-cpu.md), storage was still half of a node's CPU at the default retention, and six times its roofline. Each idea here was first bounded by an ablation.

The test machine, an EPYC virtual machine, takes 310 ns for a dependent access to 200 MiB, 200 ns with huge pages, and 1.5 µs for a read from the page cache.
**The engine is bound by that latency.** A get that reaches it takes 23 µs: 15 in the searches of one memtable and three levels, and 8 for the value. No step takes over a quarter.

| Rig | Shape |
| --- | --- |
| Engine | `BenchmarkParcel/default-retention`, with the variants at the same time on one core each. Equal variants differ by up to 10%, and rounds by 50% |
| Main | `parcel --nodes 6 --cores-per-node 3 --shards 40 --memory 768MiB --keys 983040 --rate 200000`, 12 s after 24 s, on an otherwise idle machine, with a profile of each node |
| Many keys | The same with 3,000,000 keys, which has about the keys for each byte of cache of the default retention |

## The busiest node and the read tail

The busiest node of the main rig had used 2.2 to 2.4 cores at every rate. **So do all the others:** 2.20 to 2.33 in one run and 2.25 to 2.30 in another, at 29,000 to 36,000 requests a second each.
Placement is therefore not the cause. The likely one, not proven by an ablation, is work that fills whatever time the pacer leaves. After 24 s the sweeps had not caught up: they took 10% of the CPU,
while three of six nodes removed no version at all. Billing also takes what is left, and fell to 390 bytes an operation in the slower runs.

**Wrong guess:** bursts of flushes, compactions and sweeps cause the tail. An execution trace of 5 s lists what ran while a request's goroutine waited over 1.5 ms for a core.

| Cache of newest versions | Marking phases, ms | Such waits, ms | Of those, during marking | Read p99 / p99.9, ms |
| --- | --- | --- | --- | --- |
| 96 MiB with a pointer for each entry, on a disturbed host | 391 | 2,752 | 44% | 23.8 / 47.6 |
| 192 MiB of those | 464 | 1,157 | 86% | 13.8 / 30.5 |
| 192 MiB [without pointers](../decisions/newest-version-cache.md) | 72 | 171 | 16% | 10.0 / 15.2 |

Each row is one run. Background work hardly appears, so the pacer does its job. An [earlier ablation](read-tails.md) had cleared the collector, while stalls of the workers still hid it.

## Ablations

| Option | Result | Kept |
| --- | --- | --- |
| [A larger cache that prefers small entries](../decisions/newest-version-cache.md) | Many keys: gets fell from 18.8 to 11.5% of the CPU, and marking from 2.4 to 0.8% | Yes |
| A level 0 threshold of 8, with half as many gets as before | Engine: -4, +12, -9, -4 and -1% of CPU. 1.68 bytes written a byte instead of 2.2, at the same peak space or up to 6% more. Many keys: compactions are 6% of a node | No. It [kept a full disk from being freed](../bugs/deep-level-0-keeps-a-disk-full.md). The figures below still include it |
| Blob files from 64 bytes on instead of 256 | Nothing alone. With that threshold: a further 7, 15, 4, 9 and 6% | No. It is 3% of a node, and costs every get of a value of 64 to 255 bytes a second read |
| A four-way predecessor table of a tenth of the memory, instead of a thirty-second | Engine: -3, +8, -1, +11 and -6%, so nothing measurable. The sweep's own share fell by up to a fifth | At a sixteenth |
| Blob values read past the block cache | Scans take 21 to 26% less CPU. Gets take 0 to 12% less, and the engine's total is within the noise | No |
| Every value from 128 bytes on stays in the log | Engine: 37.4 µs against 33.0 to 36.6, and 2.1 times the space against 1.45. Gets, scans and flushes save 4 µs, and the cleaner takes 5 | No |
| No compression at all | Engine: 5 to 10% less in five rounds of five | No. Real values compress |
| No compression of key blocks, on all levels or on the upper ones | No gain in three rounds | No |
| Huge pages for `malloc` | 10% less in one run. A first touch took 11 µs for each 4 KiB instead of 3, which is a stall of 6 ms for each page | No |

The estimate of a tenth for reads past the block cache was wrong: the read itself takes 4 µs beside a busy engine, and the keys alone exceed that cache. They need no fork, only one unexported
field of Pebble. The commits "Read blob values past the block cache" and "Remove the reads past the block cache" have the code.

These were rejected by reasoning. `SingleDelete` gains only if it meets its version above the last level, which a retention of 15 minutes rules out, and is unsafe for a pointer that the cleaner has rewritten.
Mapped reads take 0.4 µs instead of 1.5, but count as resident memory, and a page fault blocks a scheduler slot. A cache of pointers needs every value in the log, and so the cleaner above.

A compaction filter remains the largest bound. The sweep, its index and the compaction of its deletions are an estimated 28% of the engine. It needs a fork of Pebble, and a new proof of G3 for holds, splits and imports.

## All changes together

| Rig | µs before | µs after | Gets before and after, % of a node |
| --- | --- | --- | --- |
| Main, one run each on different hosts, with the prototype's settings | 69.2 | 62.9 | |
| Many keys, likewise | 70.1, with 409 bytes billed | 66.7, with 566 | 18.8; 11.5 |
| Three one-core nodes of 256 MiB and 700,000 keys, alternated on a busy machine | 123.7, 122.6, 115.4 | 120.4, 115.6, 120.1 | 16, 18, 14; 13, 11, 12 |

The last row's nodes were saturated, and its totals show no gain beyond the noise. The goal of 35 µs is far off. `--memory` is unchanged.
Memtables are up to a seventh smaller from 256 MiB to 2 GiB, so a restart should replay no more. That was not timed.

## A load that outruns compaction

Three nodes with `--memory 256MiB` and two scheduler slots each shared eight cores with their load, on tmpfs. They loaded 30 million keys of 64 bytes in order, and then served uniform gets for 4 s, twice.

| Variant | Load, keys a second | Read amplification | Gets a second, 4 and 8 s after the load | Resident MiB |
| --- | --- | --- | --- | --- |
| Before | 169,000 | 58 | 4,500; 4,300 | 347 |
| A level 0 threshold of 8 | 167,000 | 18 | 9,300; 9,100 | 322 |
| That, with a delay for each byte from 10 sublevels on | 154,000 | 8 | 97,900; 107,800 | 275 |
| **Shipped: a delay for each entry**, in three runs | 158,000 | 10 | 90,000; 88,400 | 278 |
| | 156,000 | 17 | 33,100; 45,900 | 285 |
| | 165,000 | 11 | 50,700; 55,200 | 306 |

The state after the load is stable: gets that miss the filters take 70 to 82% of the CPU, which leaves compactions 5 to 11%. So it must not be reached.
The shipped delay is for each entry instead of each byte, since a value in a blob file costs compactions nothing. It is at most 16 µs, because Raft snapshots deepen level 0 too.

**The collapse is gone, but the goal of 100,000 is missed.** The shipped delay skips pauses below 100 µs, so it is weaker than the prototype, whose single run may also have been lucky.
An [earlier and steeper delay](large-values-profile.md#the-delay-of-bulk-loads) has since replaced it. Sweeps, compactions and searches for split keys still took 30 to 47% of a node during those gets.

## Large values

The cleaner's threshold now rises to 60% of garbage, at a free space of 1.4 times the value files. Each row is one run of the engine's benchmark.

| Shape | Threshold | Bytes a byte | Peak space over live and retained data |
| --- | --- | --- | --- |
| Short retention | 50% | 1.33 | 2.22 |
| | **60%** | 1.25 | 2.68 |
| Default retention | 50% | 1.42 | 2.06 |
| | **60%** | 1.30 | 2.48 |

The level 0 threshold accounts for 0.025 of that. Separating values from 256 bytes on saved 0.02 more, and was not kept.
On a cluster at 72,000 operations a second and 156 µs, the engine is the smaller part: workers take 24%, the log's writes and syncs 20%, socket writes 13%, gets 8% and sweeps 4%.
That run ended before the cleaner started.

One run of 40 s after 85 s, with 300,000 keys, a retention of 10 s and the cleaner at work, took 133 µs. The device wrote 473 MB/s, about 1.44 bytes for each byte of a replica. **Both goals, 80 µs and 1.3, are missed.**
That run also had pauses of up to 2 s, and refused 0.8% of its requests. The host withheld 45 core-seconds, and the cause was not traced.
