# The cost of a stored write

## Problem

On three nodes every node applies every write. The goal was 12 µs of CPU for a 1 KiB write, with its flush, sweep and
compactions, and under 10 µs for a `Get` that misses the cache of newest versions. **Neither is met.** A first profile, at 31 µs a
write, had about 8 µs in compactions, 4 in the sweep, 3.5 in memtable insertions, 3.4 in flushes and 3.3 in system calls.

## Method

`BenchmarkParcel` has since [replaced](storage-cpu.md) this benchmark.

`go test ./internal/mvcc -run '^$' -bench Steady/value=1024 -benchtime 24000x` on two cores: Zipf overwrites of 200,000 keys in
16 shards, batches of 64, 1 GiB of history, 1 GiB of memory. The machine was a shared EPYC VM with a load average of 15 to 30.
Single runs one after another were useless: they ranged from 18 to 31 µs, and ranked changes that later proved to gain nothing first.

So two runs always ran at the same time, on two cores each. In a fractional factorial design, each pair had opposite values of
all seven settings. Each figure below is one setting's own effect over eight pairs, and there were two such series (16000x).

| Change | CPU of a write | First `Get` | Later `Get` | Kept |
| --- | --- | --- | --- | --- |
| The index names the overwritten version, so the sweep needs no seek | -23%, -22% | +30%, 0% | +18%, +15% | yes |
| 256 KiB buffer for table and blob writes, instead of 4 KiB | -13%, -17% | +1%, 0% | +8%, -5% | yes |
| Level 0 threshold 8 instead of 2 | -8%, -14% | +35%, -3% | +25%, 0% | 4, because of disk space |
| 16 KiB blocks | -7%, -3% | +64%, +32% | +42%, +2% | no |
| Huge pages for `malloc` | +1%, -4% | +17%, -5% | +12%, -3% | no |
| No compression | 0%, +2% | +2%, -8% | +8%, -1% | no |
| Memtable of 64 MiB instead of 128 | +10%, +4% | -1%, +9% | -5%, 0% | no |

Skiplist searches are dominated by cache misses, so huge pages and smaller memtables were expected to help. Neither did.
The slower `Get` in the first row is probably because the sweep's seeks no longer load key blocks into the cache.

**The seek-free sweep.** A direct-mapped table (a 32nd of the memory) holds each recently written key's newest version. A write copies
its predecessor from there into the garbage index, for 28 bytes. A miss, a tombstone and the first write after an import use the seek.

Not built: direct I/O (reads of fresh values would lose the page cache), sorted batches (a batch has a few keys for each shard),
and a timestamp filter for the sweep's seeks (most are gone, and it would hide earlier deletions).

## Result (three pairs, lowest to highest)

| | CPU of a write, µs | Peak disk space / (live data + history) | Later `Get`, µs | Scan, first / cached, MB/s |
| --- | --- | --- | --- | --- |
| 1 KiB, 24000x, before | 29.7-34.2 | 2.29-2.31 | 21-30 | 106-110 / 228-251 |
| 1 KiB, 24000x, after | 19.2-20.4 | 1.87-1.96 | 26-33 | 136-150 / 281-287 |
| 1 KiB, 16000x, before | 24.9-27.7 | 1.79-1.87 | 21-24 | 119-136 / 262-284 |
| 1 KiB, 16000x, after (*) | 12.9-14.8 | 1.86-1.88 | 25-32 | 124-145 / 279-319 |
| 6.5 KiB, 3000x, before | 48.9-55.3 | 1.60-1.75 | 24-28 | 549-661 / 1,046-1,124 |
| 6.5 KiB, 3000x, after (*) | 26.8-28.3 | 1.65-1.75 | 19-22 | 709-726 / 1,174-1,313 |

(*) Without the busy compaction and the arena limit below. The short runs also end with compactions still due: trust the long ones.
The first `Get`s after the long runs took 42 to 62 µs instead of 31, probably because a full compaction leaves no key block cached.

What remains of a write is Pebble's: skiplist insertion, the copies into a blob file, and about 1.3 µs for each key that a compaction
rewrites. A `Get` of a uniformly chosen key spends half its time in table seeks and half in fetching a blob block. Going further
needs values outside the memtable, in a log with its own garbage collection.

## Disk space

With a level 0 threshold of 8, `BenchmarkOverwrites` at 6.5 KiB held 2.0 to 2.4 times its live data and history, against 1.3 to 1.9 with 2
(blob garbage ratios 0.2 and 0.4). The larger cause was an intermediate level, where deletions wait until it is full: 2.1 to 2.2 with one and 1.5 to 1.7
without, at thresholds 2 and 4. A larger base level would avoid it, but each compaction of level 0 would rewrite more keys.

The blob garbage ratio is now 0.25, and `ReclaimSpace` compacts all keys on a busy node once flushed deletions cover a quarter of the disk space.
By itself that compaction lowers the peak from 2.30 to 1.97, for 10 to 15% more CPU. `BenchmarkOverwrites` at 6.5 KiB, with only 600 MB of
data and history, still ended at 1.56, 2.12 and 2.12.

## Memory

With 10 GB of 6.5 KiB values and 1 GiB for the engine, random reads and a scan raised the resident size to 1,757 MiB, although Pebble
counts 1 GiB in such a run. glibc keeps freed blocks in the arena that they came from. With one arena the peak was 1,162 MiB, the Go heap included.
`Open` took 0.06 and 0.65 s, a scan ran at 500 and 466 MB/s, and `FindSplitKey` took 45 to 56 ms for 600 MB (one run each).

## Other measurements

- **A removed hot key.** After a sweep of 100,000 versions and their tombstone, a `Get` took 24 ms to step over Pebble's tombstones. A range
  deletion cuts that to 32 µs, but only once it is flushed, which the next `ReclaimSpace` does. Until then the read is bounded by the memtable.
- **A million fresh tombstones.** A scan took 101 pages of 8 ms, 7 ms after the sweep, and one page of under 1 ms three seconds after `ReclaimSpace`.
- **Allocating a page's items in slabs** gained 11%, 6% and -1%, and was dropped. Fetching blob blocks takes half of a scan.
- **Pauses on one core.** At 10,000 writes a second, a timer event was 46 to 47 ms late at p99, 30 to 33 with the write buffer, and 4 to 5 with a
  short sleep after each millisecond of table writing. `internal/pacing` does that job instead, and is called for each block.
- **Log syncs.** At 85,000 writes a second on four cores, a 64 KiB `fdatasync` beside the engine took 0.6 ms at the median and 4.8 ms at p99 (one run).

## What is left at 6.5 KiB

`kv --value-bytes 6656 --concurrency 256` gave 94,400, 90,700 and, while profiled, 91,500 operations a second, the last at a write p99 of 22 ms. That is 100 to 108 µs each,
three times the computed floor of 35 µs, and inside the 86,000 to 215,000 at which the disk is computed to bind. In the profile, writing blob files is 26%, workers 22%, sockets 10%,
compactions 10%, cache misses 7% and flushes 5%; system calls are 41% across these. The attempts are above and in [raft-log.md](../decisions/raft-log.md). Direct writes of blob files were not tried.
