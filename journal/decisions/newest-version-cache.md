# A larger cache of newest versions, without pointers

## Problem

At the default retention a node has far more keys than cache, and gets that miss the cache of newest versions were 17 to 19% of its CPU.
A miss takes about 23 µs, against less than 1 for a hit. It is a chain of dependent memory accesses, each of which takes 310 ns on the test machine.
No change to the engine [made a miss much cheaper](../measurements/storage-structure.md), so the misses had to become fewer.

## Policy and size

A simulation, and then `BenchmarkCache`, used the 233,000 keys that one node leads, with 25% of writes. These are the percentages of gets that miss.

| Policy at 32 MiB, simulated | `parcel` | Zipf, one size | Only the latest inserts |
| --- | --- | --- | --- |
| CLOCK, as before | 48.5 | 23.3 | 6.1 |
| Least frequently used, with counts for evicted keys | 48.5 | 19.1 | 62.9 |
| The same, divided by the size | 36.1 | 19.1 | 47.2 |
| Age times size, of 16 candidates | 38.1 | 24.1 | 5.1 |
| **A credit, from which each pass takes the size** | 36.6 | 22.6 | 7.1 |
| That, with a maximum of 8 mean sizes instead of 4 | 35.3 | 22.2 | 9.4 |

Frequency was the expected winner, and fails wherever the hot keys move. The gain comes from the size: a miss costs the same for any value.

| `BenchmarkCache` | `parcel`, 32 / 48 / 64 MiB | Zipf, one size | ns an operation, `parcel` |
| --- | --- | --- | --- |
| CLOCK, one allocation for each entry | 45.8 / 30.2 / 19.5 | 23.3 / 19.1 / 16.0 | 780 to 850 |
| Credits, one allocation for each entry | 35.5 / 22.1 / 14.1 | 22.7 / 18.5 / 15.5 | 800 to 940 |
| **Credits, in a log of segments** | 35.1 / 22.7 / 15.5 | 24.0 / 20.3 / 17.8 | 1,130 to 1,260 |

The capacity matters more than the policy. The cache now has up to a quarter of `--memory` instead of an eighth, and the difference comes from Pebble's block cache,
which held mostly blocks of values that were read once. The engine keeps at least 96 MiB, so a node of 256 MiB has a cache of 48.

## Why a log

Doubling the old cache raised Go's collector from 2.4 to 5.9% of a node. Worse, in an execution trace of 5 s, 86% of the time that requests waited for a core beyond 1.5 ms was within
its nine marking phases. Marking followed one pointer for each entry.

The log has two pointers for each 256 KiB. It costs 0.35 µs an operation for its copies, a copy of each hit, and the space of overwritten entries until their segment is evicted.
That space is why it misses slightly more at one value size. Memory from `malloc` would avoid both, but not in builds without cgo. Size classes would have to move memory between classes as the values change.
