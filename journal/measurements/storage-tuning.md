# Pebble settings and the return of disk space

## Problem

Values are incompressible, of 1 KiB or 6.5 KiB, and 86% of writes are overwrites that a sweep deletes
soon afterwards. A plain LSM tree rewrites each value at every level, mostly just before it dies.

The level 0 threshold, the blob garbage ratio and the compactions of a busy node were [revised later](storage-write-cost.md), and so was
the [memtable of a small budget](one-core-throughput.md#storage-and-heap).

## Method

`go test ./internal/mvcc -run '^$' -bench Overwrites/value=1024 -benchtime 30000x -cpu 4` (6656 and
12000x for the larger values). One goroutine writes batches of 16, makes one `Get` for each write, and sweeps
so that 200 MiB of history remain. There are 200,000 or 60,000 live keys and 512 MiB of memory. The machine was a shared 32-core
EPYC VM with other work running. Times are µs per write. "CPU" is the whole process: write, `Get`, sweep,
flushes, compactions and the generator. Write amplification is the bytes that the kernel counted. Space is the disk
usage at the end over live values plus history.

## Value separation (three alternating runs each, lowest to highest)

| Values | Separation | Write | `Get` | Sweep | CPU | Write amplification | Space |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 KiB | off | 5.7-6.0 | 22-23 | 14-15 | 109-113 | 6.6-6.9 | 1.3-1.5 |
| 1 KiB | **on** | 5.4-6.2 | 19-23 | 8.0-8.1 | 55-66 | 1.5 | 1.6 |
| 6.5 KiB | off | 7.7 | 42-45 | 38 | 245-253 | 3.4-3.5 | 1.9-2.0 |
| 6.5 KiB | **on** | 7.0-13.4 | 31-43 | 11-13 | 107-158 | 1.1 | 2.6 |

Values of 256 bytes and more go to blob files. The expected price, a slower `Get` for the extra block, did
not appear: the keys alone fit in the cache. Scans ran at 271 MB/s with separation and 204 MB/s without
(one run each). The real price is space.

## Other settings (one run each, 1 KiB; differences under 10% are noise)

| Change | `Get` | Sweep | CPU | Kept |
| --- | --- | --- | --- | --- |
| Pebble's sizes: 2 MiB tables, 64 MiB base level, 4 KiB index blocks, L0 threshold 4 | 26-29 | 10.4 | 64-69 | no (two runs) |
| 16 MiB tables, 512 MiB base level, 256 KiB index blocks | 20.5 | 8.8 | 54 | yes, scaled with the memtable |
| and L0 threshold 2 (the base of the rows below) | 19.6 | 8.4 | 57 | yes: fewer tables for each read |
| Memtable 32 MiB instead of 64 | 21.5 | 8.1 | 67 | no |
| Memtable 128 MiB | 18.8 | 8.3 | 53 | with 1 GiB of memory: the memtable is an eighth |
| 16 KiB data blocks | 18.9 | 7.9 | 52 | no: a cache miss would read four times as much |
| No compression | 19.3 | 8.2 | 54 | no: Snappy costs nothing measurable here, and real values compress |
| Huge pages for `malloc` | 19.2 | 7.8 | 53 | no |
| Blob garbage ratio 0.2 instead of 0.4 | 19.2 | 8.7 | 58 | no: space 1.3 instead of 1.6, but write amplification 1.7 instead of 1.5 |

Turning off tombstone-density compactions changed nothing. A first version of the benchmark summed Pebble's
metrics and reported an amplification of 2.4 to 4.3. They count the disabled WAL, count flushed blob bytes twice and
omit blob rewrites.

## Reads

A `Get` with a new `Reader` takes 2.1 µs for a key with one version, and 4.3 µs for one with 100,000, half of them
swept. The 19 µs above are therefore not the cost of versions. The profile (with Pebble's sizes) shows skiplist seeks in the
memtable, table seeks and blob fetches through the block cache, in similar parts. No setting removes them. A hash
cache of each key's newest version would bypass all three, and has not been tried.

## Returning disk space

Pebble compacts when writes push it. On an idle node, deletions stay in the memtable or in a level above the
data. With flushes alone, all eight sweep and purge cases of `TestIdleNodeReturnsDiskSpace` still held 44 to 100%
of their space after 20 s, with 25% of the data live. A first version of that test had one level, and passed without
any manual compaction, which proved nothing.

`ReclaimSpace` flushes once the unflushed deletions cover a tenth of the disk space. If at most 64 KiB were written
since the last call, it also compacts each span of which a tenth is garbage, and lowers the blob garbage ratio
from 0.4 to 0.1. It never starts a compaction on a busy node. The counts are in memory, so the first version
forgot the garbage at a restart; they now start from Pebble's table statistics.

`Options.ManualFlush` turns off all background work, which makes the durable state a function of the calls. Every flush then adds
a table that reads must consult, so it is only for simulation.

`EstimateSize` sums table properties, because the race detector showed that Pebble's `EstimateDiskUsage` races with its compaction picker.
