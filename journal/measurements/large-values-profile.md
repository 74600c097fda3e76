# A profile of large values, and the delay of bulk loads

## Problem and method

After [the structural options](storage-structure.md), `parcel` at 6.5 KiB took 133 µs and wrote 1.44 bytes a byte, against goals of 80 and 1.3. Gets after a load of 30 million keys missed 100,000 a second.
**All three goals are still missed.**

The rig is `parcel --nodes 3 --cores-per-node 1 --load-processes 1 --shards 20 --memory 256MiB --keys 40000 --value-bytes 6656 --rate 16000 --retention 5s --warmup 55s --duration 15s`, on ext4 without a journal and with `discard`.
The 32-core machine had a load average of 23 to 147, and equal builds differed by 20% in CPU, so only shares can be compared. `perf record -g` sampled the nodes for 8 s.
Others wrote to the same disk, so the tracepoint `block_bio_queue` counted the nodes' own bytes for 12 s, by call stack.

## The floor

An operation has 1.55 KB of puts and about 5.5 KB of results. A put needs eleven copies and six checksums over its three replicas, and a result two copies.
At an assumed 10 GB/s for a copy and 20 for a checksum, that is 3.3 µs.

| Part | % of the CPU, over six profiles |
| --- | --- |
| Workers | 28 to 35 |
| The log's writes and syncs | 11 to 13 |
| Socket calls | 10 to 11 |
| Compactions and flushes | 1 to 7 |
| The cleaner, over half of it the scans of keys | 3 to 6 |
| Across those parts: context switches | 8 to 14 |
| Allocation of any size; marking | 7 to 9; 2 to 3 |
| `memmove`; zeroing; checksums | 4 to 6; 2; 2 |
| New pages of the cache | 0.1 to 0.6, and 5 while the data grows |

**Wrong guess:** copies of values are the largest cost. Copies, zeroing and checksums are 9% together, and no caller has more than 1%. The largest are the encoding of responses, and the clone of a cached value
with its allocation. Removing every copy would leave about 120 of 133 µs, so none was removed. The rest is for each operation, as at 1 KiB.

## Bytes

Each figure is one run, in bytes for each byte of a replica's puts.

| Build | Log | File metadata | Pebble | Cleaner | Sum | Value files deleted |
| --- | --- | --- | --- | --- | --- | --- |
| Before, at a load average of 140; of 60 | 1.28; 1.20 | 0.04; 0.05 | 0.15; 0.17 | 0.08; 0.12 | 1.56; 1.53 | 0.43; 0.52 |
| Fewer zeros, and steps of 10% | 1.09 | 0.04 | 0.18 | 0.09 | 1.41 | 0.02 |
| **Fewer zeros, and more free files** | 1.09 | 0.04 | 0.18 | 0.19 | 1.49 | 0.21 |

The device's own counter, which includes other writers, gave 1.30, 1.51 and 1.52 for the last build, and 1.53 and 2.06 before. The cleaner's cycles are few in so short a sample.

| Change | Its own result | Kept |
| --- | --- | --- |
| Zeros follow a frame only if the segment's mean frame is small too, and the successor of a linked segment counts as linked | The log writes 1.07 to 1.09 in three runs. One small frame among large ones had added 256 KiB | Yes |
| A spacious disk keeps the free files of a step of 10% | Sweeps free files in bursts, and the cleaner deleted files that the log then created again. Now about as much is deleted as the cleaner packs. No gain in CPU beyond the noise. Peak space was 5.1 to 5.3 GiB against 4.8 to 5.3 | Yes |
| The cleaner also takes that step | The best single run. But a cycle that only measures new files then copies at 46% of garbage, below its threshold | No |
| One write with `O_DSYNC` for a cached segment, so that the runtime's monitor sleeps | The log and the monitor took 12.9, 18.5 and 14.9% with it, and 13.0, 14.9 and 15.9% without. Totals were 166, 148 and 151 µs against 158, 172 and 162 | No, but worth a quiet machine. The commits "Write a cached segment's large frames with one synchronous call" and "Remove the synchronous writes of cached segments" have the code |

Pebble's 0.17 is 0.07 to 0.09 of tables, 0.06 of new blob files and 0.04 of their rewrites. The likely causes are the cleaner's flush after each round, and leaders that apply before their own sync and so copy the value.

## The pauses

Two of nine runs with a warm-up of 55 s had a second with a p99 of 1.5 and 2 s, and one of those failed 934 requests. **Both were in the 42nd second, after about 1 GiB of log on each node**, and both builds had fewer zeros.
A separate process synced the same disk and slept in a loop, and saw no delay above 0.2 s. So neither the disk nor a pause of the whole machine is the cause.
The first cycle of the cleaner, or the flush after 512 MiB of pointers, would fit that time. **The cause is not traced**: six further runs with a profile of that second did not repeat it.

## The delay of bulk loads

Three nodes with `--memory 256MiB` and two scheduler slots each shared eight busy cores with their load, on tmpfs. Bulk writes loaded 30 million keys in order, into 16 tenants. Half of each value of 64 bytes is zeros.
Then 512 callers made uniform gets, and checked each value. Each row is one run.

| The delay starts at; doubles every | Load, keys a second | Read amplification after it | Gets a second, in three periods of 4 s |
| --- | --- | --- | --- |
| 10 sublevels; 2 (before) | 124,000 | 14 to 18 | 64,100; 34,900; 28,700 |
| 6; 2, on four overloaded cores | 119,000 | 12 to 16 | 47,700; 31,700; 28,700 |
| 6; 1 | 114,000 | 11 to 15 | 42,200; 55,800; 65,700 |
| **4; 1** | 130,000 | 8 to 11 | 71,800; 82,500; 80,100 |

Level 0 deepens until the delay matches the speed of compactions, so an earlier delay costs the load nothing measurable, and only lowers that depth. The machine grew quieter during these runs, which favours the last row.

`parcel` stayed below the new threshold: all levels together had a read amplification of 1 to 3 at 6.5 KiB, and of 3 to 4 at 1 KiB with 700,000 keys on cores that were 95% busy.
Nodes of three cores, and a node that receives Raft snapshots under load, were not measured.
