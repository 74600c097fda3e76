# Writing a large value once

## Problem

At 6.5 KiB the disk binds before the CPU. Each replica wrote a value to the Raft log, again in a flush, and again in compactions and blob
rewrites: 2.4 bytes for each byte in [short runs](large-values.md) and 4.3 in a long one, against a floor of 1.1. Peak disk use was twice the live and
retained data. The goals were 1.8 and 1.5.

## Method

| Rig | Shape |
| --- | --- |
| Cluster | `parcel --nodes 6 --cores-per-node 3 --shards 40 --memory 768MiB --keys 300000 --value-bytes 6656 --rate 72000 --retention 10s` on an idle 32-core virtual machine with one disk. Bytes are those of the device |
| Engine | `BenchmarkSteadyState` on a busy machine, with the variants running at the same time. For the comparison of the designs it also wrote each batch to a Raft log |

Billing snapshots and the watermark's delay keep 17 to 35 s of history, not 10. *Space* below is the peak disk use over the live data plus the
peak of unswept writes. Over the live data plus 10 s of writes, every variant has 2.3 to 3.1.

## The cheap steps

| Step | Result | Kept |
| --- | --- | --- |
| No limit on the blob reference depth | Cluster, one run each: 2.64 to 2.51 bytes a byte, space 1.96 to 1.53. Engine, three runs: no change. The depth of 100 takes minutes to reach | yes |
| Bloom filters in level 6 | 400 gets of absent keys miss the block cache 9 times instead of 421. Gets of present keys did not change beyond the noise (26 to 41 µs, against 19 to 43) | yes |
| Fewer skip list inserts | With two writes a shard and batch, a commit takes 3.7 to 4.6 µs a write. Without any state key it takes 2.9 to 3.4, without the garbage index 3.4 to 3.7, without both 2.6 to 3.5. That bounds the gain at 1% of an operation, and both must be atomic with the data | no |
| A snapshot's values in blob files | Pebble cannot ingest them. Values that the sender had separated now go straight to value files; the others stay in tables | partly |

## Options

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| Who owns a segment | Both, by a hard link. `engine/` stays complete, so a rollback of either directory is the same fault as before | The log alone: a rollback of `log/` leaves dangling pointers, and one of `engine/` points to deleted files |
| An entry that is applied before its sync | Copy its value into Pebble | A barrier before each flush, which Pebble starts by itself |
| Which values are live | Scan the keys, twice a cycle | Stored counts or a reverse index. Range deletions, imports and any later rule, such as expiry, would each have to maintain them, and a wrong count loses data |
| Where the cleaner copies to | Files of its own, which imports use too | The log, whose syncs it would delay; blob files, whose garbage is the problem |
| Marking a pointer | A kind and the length in the key, so that sweeps, size estimates and bounded gets read no pointer | A tag in the value, which existing values lack |
| Compressible values | Stay in Pebble, which compresses them | Separating them, at several times the space |

## What failed

Each row is one run on the cluster.

| Attempt | Bytes a byte | Space | Write / read p99, ms | Lesson |
| --- | --- | --- | --- | --- |
| The first version, after a warm-up of 24 s | 2.06 | 1.52 | 2,720 / 1,540 | While the data grows no segment is recycled, and the zeros ahead of each frame wrote the log twice. They now follow only frames of up to 8 KiB in a linked segment |
| The same from 512 bytes on instead of 2 KiB | 2.02 | 1.41 | 1,524 / 811 | The threshold hardly matters |
| Fewer zeros, after 50 s | 2.32 | 2.27 | 4,588 / 4,456; a quarter refused | The log's `O_DIRECT` made every first read a disk read, and the cleaner queued 256 at once. Syncs took up to 2 s, and replicas moved |
| The same through the page cache, cleaning from 28% to 15% | 1.82 | 1.35 | 1,327 / 942 | The log is 1.08, the cleaner about 0.5 and tables 0.1. The p99 is one stall of the disk, in the last seconds |

Hence linked segments are written through the page cache, and the cleaner reads ahead in windows of 512 KiB.

## Garbage on a spacious disk

The cleaner was the largest part of the bytes above the log's 1.1, and up to 12% of a node's CPU. Most values die soon after the retention, so at 31% of garbage it copied many
that a sweep was about to delete. Its threshold now rises to 50% as the free space grows from a quarter of the value files to their whole size. A fuller disk behaves as before, so the capacity is the same.

`BenchmarkParcel` counts the bytes that the log and the engine write, over 480,000 writes after six or eight retention periods. Each figure is one run.

| Shape | Threshold | Bytes a byte | Peak space over live and retained data | CPU of a write, µs |
| --- | --- | --- | --- | --- |
| Short retention | 31% | 1.62 | 1.73 | 52.2 |
| | **50%** | 1.33 | 2.22 | 43.3 |
| Default retention | 31% | 1.81 | 1.57 | 55.4 |
| | **50%** | 1.42 | 2.06 | 43.0 |

The goal of 1.3 bytes is still missed, and that of 1.5 for space now holds at best on a disk that needs it. The cleaner can only trade one for the other. Unused space is worth nothing,
whereas the disk's bandwidth limits the rate at 6.5 KiB. The frames have twelve writes here, and a lightly loaded node [pads more](../measurements/real-shape.md#where-the-bytes-go).

The threshold [later rose to 60%](../measurements/storage-structure.md#large-values), on a disk with 1.4 times the value files free.

## Left open

- Every run had its data in the page cache. Cold reads, cold scans and a cleaner that reads from the disk were measured only in the failed attempts.
- A cycle scans all keys, also those of small values. A node with very many of those and a stream of large values pays more for each cycle.
- Nothing slows writers when the cleaner falls behind. It gets a larger share of the CPU, and a full disk refuses puts.
- Expiring keys and a change feed need no change here: whatever deletes or keeps a version's key decides about its value.
