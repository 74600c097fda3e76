# The size of a sweep

## Problem

Sweeps and compactions were 28% of a node's profile under `parcel`. Three quarters of a sweep was seeks: for inserts, deletes, and keys that the
predecessor table had forgotten. A step had 256 writes, of which about a third seek, so each seek loaded its own block in every table of level 0.

## Method

`parcel --nodes 3 --cores-per-node 2 --shards 20 --memory 768MiB --keys 400000 --rate 60000 --retention 10s --warmup 24s --duration 20s`, on ten cores of a
32-core virtual machine with a load average of 30 to 70. Latencies were useless, and the CPU time varies by about 4 µs, so the shares of one node's profile are the better measure.
Each row is one run, unless it lists two.

| Change, each added to the last kept one | µs | Sweeps | Compactions | Gets from Pebble | Skip list searches | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| None | 72.6 | 12.9% | 13.6% | 3.3% | 8.8% | |
| Huge pages for memtables | 75.7, 75.4 | 15.6, 13.3 | 14.3, 14.9 | 2.8, 4.2 | 6.4, 7.6 | Yes |
| 4,096 writes a step | 68.0 | 7.7 | 16.5 | 3.0 | 6.0 | Yes |
| The same, committed 256 deletions at a time | 69.2 | 7.6 | 16.2 | 4.0 | 4.9 | Yes |
| A level 0 threshold of 8 | 65.2, 68.2 | 7.8, 9.2 | 11.1, 10.8 | 4.3, 5.0 | 5.9, 6.6 | No |
| That, with a base level of 32 memtables | 61.8, with billing at 79% | 11.5 | 10.0 | 4.2 | 6.4 | No |
| That, without compactions for dense tombstones | 67.1 | 10.0 | 10.9 | 4.2 | 5.2 | No |
| That, with blocks of 16 KiB | 61.8 | 6.2 | 10.4 | 5.2 | 5.9 | No |
| Or with a threshold of 12 | 64.7 | 8.1 | 8.2 | 6.3 | 5.1 | No |

Separating values from 256 bytes on was tried again with the new cleaner: 63.1 and 67.1 µs around a run of 59.6 without. The cleaner took 16%, and sweeps fell only to 5%.

A series meant to compare thresholds on six one-core nodes ran the same build six times by mistake. It shows the noise: 82 to 92 µs, sweeps at 6.4 to 8.1%, and compactions at 8.8 to 13.6%.
The gain of the larger step exceeds that; the differences between the rows that were not kept may not.

## Decision

A step has up to 4,096 writes. One commit of that size would delay the workers' commits for milliseconds, so a step is no longer atomic. It deletes
versions first and index entries last, and may stop anywhere.

That order introduced a leak, found by reading before it was committed. If two holds share a timestamp, the end of one deleted a key's entry in the held index and wrote it again.
With index entries deleted last, the entry was lost. The model test had passed; `TestVersionOfTwoHoldsWithOneTimestampGoesWithTheSecond` now covers it.

Huge pages took 1.2 to 1.5 points off the workers' commits, which the total does not show. [An earlier attempt](tail-latency.md) gave them to all of `malloc`, whose resident size then became unpredictable.

The higher threshold may save 4% net, but slows reads that miss the cache and [keeps more garbage](storage-write-cost.md). Larger blocks had one good run, and make a cold get read four times the bytes.

## On the full rigs

Three alternating runs of 60 s on an otherwise idle 32-core machine, at 12,500 a second on each core of six three-core nodes. `257e93e` also has the new cleaner and placement rules.

| Build | µs | Write p99 | Read p99 | Write p99.9 | Billed bytes |
| --- | --- | --- | --- | --- | --- |
| `2a158c4` | 61.3, 61.6, 59.8 | 71, 19, 22 | 12.4, 9.0, 8.5 | 170, 50, 91 | 606, 630, 597 |
| `257e93e` | 60.8, 57.7, 57.6 | 365, 30, 19 | 324, 14.6, 8.8 | 705, 215, 115 | 585, 567, 553 |

**The gain shrank to 1 to 6%, part of which is less billing, and the p99.9 is worse in each pair.** The cause is not known. Huge pages were the first suspect, but one pair
on a busier host gave a write p99 of 63 ms and a p99.9 of 137 both with and without them, at the same 66 µs. In both, the worst seconds came near the run's only split, which is the next thing to trace.

Eighteen one-core nodes at 9,500 took 71.4, 70.5 and 71.3 µs, as before, and met the limits in the first and the third run.
