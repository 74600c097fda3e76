# Throughput on one core

## The problem

`parcel` reached 2,520 operations a second per core. The write p99 set that rate, at 275 µs of CPU an operation. The suspect was the one
virtual disk of all 18 nodes. That was wrong: `/sys/block/vda/stat` showed 0.2 to 0.3 ms a request, while a log sync had a p99 of 9 ms.

## Method

The default rig on a quiet 32-core EPYC virtual machine, at fixed rates, for 6 or 7 s after a warm-up of 20 to 28 s. Temporary histograms timed syncs and bursts,
and temporary switches chose the variants. **Each variant is one cluster**, with one to three measurements at a rate, so differences under 10% are noise.
The first runs of each series often lost CPU to the host; those are marked *. Rates are per core, latencies in ms. Compare rows only within a table.

## The tail was the kernel's scheduler

A sync wakes its thread twice, and each time the thread waits for the time slice of the Go thread on the same core. At 5,500, with fixed pauses of 1 ms:

| Variant | p99 within the system call | Write p99 | Verdict |
| --- | --- | --- | --- |
| As it was * | 12.8, 9.1 | 91, 75 | Without the loss of CPU, in another series: 21.8 |
| `sched_yield` between bursts and quanta * | 3.8, 5.4 | 21.0, 20.7 | Kept (`3a19cd0`), only while a sync is in progress |
| A time slice of 100 µs for the syncing thread * | 7.6, 7.6 | 22.5, 24.1 | Dropped |
| Both, and no `sync_file_range` for tables | 3.8, 3.8 | 17.4, 15.2 | Not separated from the noise; dropped |

## A third of the CPU was wake-ups

About half of a node's busy time was in the kernel: context switches, waking idle virtual cores, and one system call for each message.
A node that sleeps briefly while it keeps Go's only scheduler slot handles everything that arrived meanwhile at once.

| Variant, with gRPC streams | µs an operation at 2,500 / 4,000 / 5,500 | Write p99 |
| --- | --- | --- |
| As it was * | 282 / 195 / 153 | 18.7 / 59 / 24.6 |
| `O_DIRECT` log * | 282 / 202 / 156 | 16.9 / 27.6 / 25.3 |
| Syncs at least 2 ms apart | 267 / 201 / 157 | 17.7 / 25.3 / 89 |
| No `sync_file_range` for tables | 277 / 199 / 157 | 17.7 / 18.9 / 24.1 |
| One poll of the network a millisecond | 174 / 122 / 100 | 12.8 / 17.7 / 21.8 |

A fixed period would keep an idle node awake, so the pause became a multiple of the burst before it. With framed TCP and the yield:

| Pause, longest period | Rate | µs an operation | Write p99 | Read p99 |
| --- | --- | --- | --- | --- |
| None | 7,500 | 122, 121 | 21.0, 29.7 | 10.5, 22.8 |
| 1 × burst, 1 ms | 7,500 | 110, 108 | 16.4, 17.4 | 9.1, 10.2 |
| 2 × burst, 1 ms, with the changes below | 9,000 | 77, 79 | 27.1, 17.9 | 21.2, 10.5 |
| **3 × burst, 1.5 ms** | 9,000 | 68, 69 | 15.5, 14.7 | 7.7, 6.8 |
| 4 × burst, 2.2 ms | 10,000 | 66 to 78 | 23.3 to 32.5 | 11.5 to 17.2 |

Starting each task behind the other ready readers cut messages by 12%, and changed neither CPU nor latency.

**The price.** A client that waits for each response sends nothing during a pause. `kv --cores-per-node 1 --keys 20000`, operations a second in one run of 3 s:

| Clients | 1 | 16 | 64 | 1,024 |
| --- | --- | --- | --- | --- |
| No pause | 2,860 | 23,900 | 63,100 | 184,000 |
| Always | 2,330 | 9,300 | 26,100 | 123,000 |
| **Only while bursts take over half of the time** (`3e8aad1`) | 2,970 | 19,200 | 42,100 | 201,000 |

That condition also gives back part of the saving: 91 µs at 9,000, in runs of 25 s. A closed loop of moderate size on one-core nodes still loses up to a third.
Probing for the better mode was not built, because a client's rate depends on the modes of all nodes. Nodes with several cores never pause.

## The collector starved the poller

An execution trace showed a gap of 10 ms without a poll after nearly every collection: Go polls only when nothing is runnable, and its sweeper stays runnable.
The runtime does poll when it restarts the world, so a burst now calls `runtime.ReadMemStats` each millisecond (`86c972d`), for under 0.1 ms.
At 9,000 the read p99 was 11.1 and 18.9 without it * and 21.2 and 10.5 with it, so **its gain is not shown**. At 10,500 it was 29 against 17.

## Storage and heap

| Change, at 8,500 to 10,000 | Effect | Verdict |
| --- | --- | --- |
| Memtable of 32 MiB instead of 16 | 76 to 87 µs against 82 to 96; a half to a quarter of the file deletions | Kept (`75bd129`) |
| No value blocks | They held up to 41 MiB of the 128 MiB heap. The worst node collects 1.5 times a second instead of up to 8.5 | Kept (`2f48ecd`, `319d999`) |
| Profile-guided optimization | 84 to 88 µs, within that series' noise; `kv` 28.9 µs with and without; 30 s more for a build on 32 cores | Dropped |
| Heap limit of 200 MiB | A third of the collections, the same p99 | Dropped |
| Huge pages for `malloc`, and `sync_file_range` every 4 MiB | None | Dropped |
| Level 0 threshold 8 | None | Dropped |

[raft-log.md](raft-log.md#direct-writes-after-all) has the direct writes. The dropped variants were a few lines each behind temporary switches, and were not committed.

## The rig had too much delay

It delayed both directions on two zones, so one pair of zones had 4 ms where the workload states 2. Every node now delays what it sends by 1 ms (`30d2440`).
That came with framed TCP and was not measured by itself. Go's timers and the pauses still add to each millisecond.

## Result

Three searches for each size at `f588a61`, with `--probes 3` and `--start-rate-per-core` 6500 or 2500. Only the run of 60 s counts.

| Values | Per core | Write p99 | Read p99 | µs an operation |
| --- | --- | --- | --- | --- |
| 1 KiB | 6,500, 0, 6,500 | 16.9, 15.0 | 7.9, 7.0 | 123, 122 |
| 6.5 KiB | 1,110, 2,130, 2,500 | 9.0, 15.0, 15.7 | 3.4, 7.0, 9.3 | 387, 280, 253 |

During the search that gave 0, the virtual cores waited 1,164 s for the host's, against 61 and 4 s. Every probe at 7,960 and 9,750 missed, the best of each
at a write p99 of 19.7 and 21.0 and a read p99 of 10.2 and 11.5. The short runs above flatter: compactions are heavier after a minute.
Pausing from a third of the time on, not half, took 80 µs at 9,000 for 60 s and still missed, at 20.5 and 10.6. It is not shipped.

## Profile and roofline

One node at 10,500 with unconditional pauses, which took 76 µs an operation:

| Part | Share |
| --- | --- |
| Compactions and flushes | 22% |
| Socket writes and reads | 15% |
| Raft: proposing, stepping, decoding entries | 12% |
| The log's write and sync | 9% |
| Memtable inserts | 6% |
| Sweeps | 5% |
| Cache misses and billing scans | 5% |
| Marking and sweeping the heap | 5% |
| Answering reads and writes | 4% |
| Scheduler, codecs, injected delay and the rest | 17% |

The computed floor is 16 µs with everything batched, and 50 µs with one request a message. A node still sends 2,900 messages and syncs 660 times a second,
and storage alone takes 29 µs. The latency limits bind when the busiest node passes about 85% of its core.

Not tried: letting followers apply every 20 ms, which would save two of the three memtable entries of most writes; and overlapping syncs.
Not explained: about one short run in six has one node that stalls for 100 to 300 ms, often while a replica moves.
