# The Raft log: write path and recovery

## Problem

Every write waits for an `fdatasync` on two nodes and costs log CPU on three. A node has up to 4,000 Raft groups, so
they must share one sync. Recovery must drop a write that a power loss interrupted, and nothing else (S6): a log that
silently comes back shorter lets a replica vote as if it had never acknowledged its entries.

## Write path

Commit `1f7b619` has all variants, in `internal/raftlog/variants_linux_test.go`; commit `543fdcb` removes the losing
ones. The Pebble variant is the write path only: a database of its own with the WAL on, 64 MiB memtables, no
compression, one synced batch per sync, and range deletions to truncate.

    go test -run '^$' -bench . -benchtime 5000x ./internal/raftlog    # 2000x for the 256 KiB figures

Entries are 1 KiB of random bytes. The time covers the appends, the sync, and for recycled segments and Pebble a
truncation every 48 MiB, which only the 256 KiB runs reach.
CPU is the process's user and system time. Each figure is the median (and range) of six
rounds that ran the variants in turn, on 4 cores of an otherwise idle AMD EPYC virtual machine with ext4.

4 KiB batches (3 groups, 1 entry each):

| Variant | Mean µs per sync | p99 µs | CPU µs per entry |
| --- | --- | --- | --- |
| **Recycled segments (chosen)** | 244 (234 to 304) | 408 | 36.4 (35.7 to 44.1) |
| New segment, zeros written 256 KiB ahead | 239 (226 to 307) | 632 | 37.4 (35.2 to 46.2) |
| New segment of full size, with holes | 408 (373 to 470) | 532 | 59.6 (52.3 to 68.1) |
| Growing file | 422 (378 to 442) | 540 | 60.0 (57.8 to 64.4) |
| Pebble | 316 (290 to 338) | 542 | 62.9 (58.7 to 66.9) |
| `O_DIRECT`, recycled | 232 (208 to 274) | 397 | 31.1 (28.2 to 39.1) |
| `O_DIRECT`, new segment with zeros ahead | 230 (224 to 275) | 568 | 32.0 (31.3 to 35.5) |

256 KiB batches (16 groups, 15 entries each):

| Variant | Mean µs per sync | p99 µs | CPU µs per entry |
| --- | --- | --- | --- |
| **Recycled segments (chosen)** | 454 (404 to 523) | 1247 | 1.03 (0.90 to 1.19) |
| New segment, zeros written 256 KiB ahead | 685 (597 to 727) | 2368 | 1.60 (1.42 to 1.77) |
| New segment of full size, with holes | 664 (611 to 734) | 2007 | 1.46 (1.35 to 1.64) |
| Growing file | 657 (606 to 759) | 1983 | 1.51 (1.38 to 1.74) |
| Pebble | 768 (657 to 778) | 2086 | 5.53 (4.96 to 5.71) |
| `O_DIRECT`, recycled | 436 (369 to 563) | 1190 | 0.88 (0.71 to 1.26) |
| `O_DIRECT`, new segment with zeros ahead | 558 (515 to 672) | 1940 | 1.07 (0.99 to 1.40) |

- **Segments against Pebble.** Pebble takes 1.3 and 1.7 times as long per sync, and 1.7 and 5.4 times the CPU. It
  inserts each entry into a memtable and flushes what truncation has not yet deleted. Segments win.
- **Recycled against growing.** A sync that allocates blocks also commits the file system's journal. Recycling takes 42%
  off a small sync and 31% off a large one. Setting the file size in advance gains nothing while the file has holes.
- **Zeros ahead of the frame.** A new log has nothing to recycle, and there is no goroutine to fill files in the
  background. Writing 256 KiB of zeros with a frame that reaches a hole makes the next 64 small syncs as fast as
  recycled ones. The guess that it would help large frames too was wrong: no gain in latency, and 940 MiB reached the
  device instead of 602. Zeros now follow only frames of at most 64 KiB.
- **`O_DIRECT` against buffered.** On recycled segments it saves about 5% of the latency and 15% of the CPU, both within the
  overlap of the ranges: 0.15 µs per entry in large batches. It wins clearly only for large frames in new segments, which
  a log in steady state does not write. It would need aligned buffers, code per operating system and a fallback for file
  systems that refuse it, and a lagging follower would be served from the disk instead of the page cache. Not adopted at first; see below.
- **A misleading counter.** `getrusage` charged a buffered 4 KiB sync with about 93 KiB of writes, apparently because the
  kernel accounts a whole large folio when one block of it is dirtied. That looked like a decisive case for `O_DIRECT`.
  `/proc/diskstats` showed 189 MiB for both variants. Measure write amplification at the device, not per process.

On a busy machine, opening and closing a new log took 5 to 7 ms, and recovering 4,000 groups with 256,000 entries
(250 MiB, in the page cache) took 0.30 to 0.40 s. The index takes 24 bytes per entry and holds no pointer.

## Direct writes after all

The benchmark above had the disk to itself. Beside flushes of 6.5 KiB values, the log is half of the traffic through the page cache.
`95face6` made every log write one `pwrite` with `O_DIRECT` and `O_DSYNC`, which returns after the same device flush as `fdatasync`.

| Case, on 32 cores | Buffered | Direct |
| --- | --- | --- |
| `kv`, 6.5 KiB, 256 clients, three alternating runs: thousands a second | 92, 105, 113 | 112, 116, 127 |
| The same: µs of CPU an operation | 105, 90, 81 | 86, 79, 71 |
| `parcel`, 6.5 KiB, 2,400 and 3,200 a core, one run: write p99 | 34, 76 ms | 15, 20 ms |
| `parcel`, 1 KiB, 7,500 a core, one run: µs of CPU an operation | 110, 108 | 110, 108 |
| `rolling-restart`, one run: write p99, worst latency | 9, 89 ms | 26, 188 ms |

The last row is the cost foreseen above: a worker reads a restarted follower's entries from the disk. Since `bdddcc4` only writes above
32 KiB are direct, and one run of 25 s instead of 40 gave 13 and 71 ms. Frames grow when the disk is congested, which is when direct writes help.
Go aligns allocations of that size, so nothing is copied. Under heavy writes a catch-up still reads from the disk.

With that threshold, the one full `kv` search at 6.5 KiB had probes of 142,000 a second at a write p99 of 17 ms, then of 67,000 at 49 ms, and all four
full-length runs missed the limit (104,000 at 30 ms down to 47,000 at 22 ms). One of etcd's probes stalled too, so the host's disk may have been slow.
A cost of mixing both kinds of writes in one file has not been ruled out.

## Telling a torn tail from damage

These options were compared by reasoning; only the last was built.

| Option | Why not |
| --- | --- |
| One checksum per record; stop at the first mismatch | A flipped bit in the middle silently shortens the log |
| The same, then search for a later valid header | A user's value can imitate a header and turn a torn tail into a false corruption error |
| Seed the checksums with a secret per file | Needs randomness, which the simulator must control; a flipped bit in the last acknowledged write still looks torn |
| A header in every 512-byte sector | Chosen. It costs 3.1% of the space |

Each sector holds its checksum, the sequence of its write, and that write's length. User data never lies where a header
is read. After a power loss each sector is new, stale or zero, so the last write is torn only if one of its sectors is
provably unwritten, and a flipped bit is an error even there. Stale sectors in a recycled file have lower sequences.
Writes are padded to 4 KiB, so none touches an acknowledged block.

Segments cannot show that the newest of them is missing or cut short. A one-sector manifest therefore names the first
and last segment and the last one's size, which is fixed before use. It costs one more sync per 16 MiB.

Two limits remain. The disk must write a sector atomically. And if the newest writes since the last manifest update
revert exactly to zeros or to their earlier contents, the log cannot know: that is a rolled-back disk, left to S4.

## Truncation

Only a prefix of the segments is dropped, after a checkpoint of every group. One uncommitted entry in a shard without a
quorum would pin its segment and all later ones, so needed entries are copied forward. A fixed budget for copying was
the first plan, but an entry larger than the budget would grow the log without bound. `Truncate` instead copies a byte
for every 16 that it reclaims.

The first plan for replay kept a contiguous suffix of each group's log and ignored copies that did not adjoin it. That
loses entries when a later conflicting append closes the gap (`TestCopiedEntriesSurviveAGapInReplay`). Replay now allows
gaps, and checks at the end that none is left.

## What the tests found

The model test ends the process at a random file operation, in `Open` and `Truncate` too, with or without a power loss,
and runs mutations inside the log's I/O. It found one bug: a kill between creating the parent directory and syncing it,
then a restart and a power loss, lost the whole log. After the fix, 10,000 cases pass.

Twelve safeguards were removed one at a time. Two removals passed the suite in one run: syncing the manifest in `Open`
before deleting files, and skipping the checkpoint of a group removed during `Truncate`. Each now has a test of its own.

## Preparing the next segment

While the engine keeps the segments, the log has no spare. A switch then synced the new file, the directory and the manifest before the frame, about five times a second
at the goal for 6.5 KiB. Each truncation also synced the directory, on the same task.

Once the active segment is half full, that task now creates or renames the next file, without a sync, and another task syncs the file and the directory. A switch to such a spare
costs the manifest's sync alone. If the spare is not durable yet, the switch syncs it as before. The gain is a count of syncs: the disk was shared, so latencies said nothing.

| Option | Why not |
| --- | --- |
| The other task also creates the file | Spares are numbered in order, so a switch would have to wait for it, and the package cannot block in the simulator |
| It prepares the file under a temporary name | The rename still needs a sync of the directory |
| It syncs through the log's descriptor | Linux reports a write error once for each descriptor, so it could consume the error of a frame |
| No sync of the manifest either | The loss of the last segment would look like a shorter log |
