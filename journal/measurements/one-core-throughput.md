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

[raft-log.md](../decisions/raft-log.md#direct-writes-after-all) has the direct writes. The dropped variants were a few lines each behind temporary switches, and were not committed.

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

## Stalls during replica moves

About one short run in six had a node that stalled for 100 to 300 ms. A flight recorder that saved an execution trace after each slow request showed the worker blocked in Pebble's commit.
Each installed snapshot and destroyed replica forces a flush, which seals a memtable, and Pebble stalls all commits at four, however empty. `Engine.Flush` now runs one at a time.
One of two `node-failure` runs had four such stalls before, and two runs had none after. No stall of `parcel` itself was caught in a trace, so that it has this cause is inferred.
Of nine later runs of 60 s, one at 10,000 still had a p99.9 of 230 ms.

Traces of the gaps between polls found two more causes of about 10 ms. `unlink` held the scheduler slot, and no longer does. The collector's mark worker still does.

## Closed loops

A node cannot tell a closed loop from arrivals at a fixed rate, but the client can: only a closed loop reaches the same peak of calls in flight in window after window.
It marks its requests, and a node that gets mostly such requests does not pause. No request of `parcel` was marked in two runs. Bounding the pause by the
round trip to the peers was considered; it would have helped only on one machine. Three alternating runs of `kv --cores-per-node 1 --keys 20000`, thousands a second:

| Clients | 16 | 64 | 1,024 |
| --- | --- | --- | --- |
| `ffe72a0` | 16.6, 23.0, 18.7 | 36.7, 40.5, 45.4 | 169, 170, 108 |
| `26ebc1b` | 25.1, 25.7, 27.4 | 62.0, 66.7, 70.5 | 213, 151, 153 |

## One quantum for all background work

A flush, a compaction, a sweep and a scan each had a quantum between two polls. To see small effects on a busy machine, six nodes switched between the variants every 1.3 s
for two minutes, and the generators kept a histogram for each. Cells are the first generator's milliseconds, then the second's, which was much slower in all variants.

| Variant | Rate | Read p90 | Read p99 | Write p99 |
| --- | --- | --- | --- | --- |
| A quantum for each task | 8,500 | 3.0, 6.9 | 11.5, 21.2 | 26.3, 32.0 |
| The same without `pollNetwork` | 8,500 | 3.5, 9.0 | 12.1, 30.0 | 25.4, 37.5 |
| One quantum for all | 8,500 | 2.2, 7.2 | 7.3, 32.9 | 16.4, 37.5 |
| The same without `pollNetwork` | 8,500 | 2.4, 8.8 | 8.1, 34.8 | 17.3, 38.1 |
| One quantum for all | 9,000 | 3.9, 6.8 | 15.2, 21.6 | 32.7, 36.6 |
| The same without `pollNetwork` | 9,000 | 4.3, 8.5 | 15.8, 27.1 | 30.8, 38.8 |
| **Half that quantum** | 9,000 | 3.5, 7.7 | 13.7, 24.6 | 26.2, 34.2 |
| A poll every 0.5 ms | 9,000 | 4.2, 7.3 | 15.8, 28.8 | 35.0, 43.8 |
| No pauses | 9,000 | 3.7, 10.1 | 13.8, 29.8 | 33.3, 43.1 |

`pollNetwork` stays. In all four pairs it lowers the read p90, by 8 to 23%, and the read p99, by 4 to 29%, for 0.7% of the CPU.

Write / read p99 of alternating 60 s runs, with 18 nodes on an otherwise idle machine. The old build also exceeds its earlier 6,500 there, so much of the rise is the machine.

| Rate | `ffe72a0` | `d2ebec5` |
| --- | --- | --- |
| 8,000 | 23.0 / 11.1 *, 15.9 / 7.6, 18.4 / 9.0 | 13.4 / 6.4, 14.0 / 6.4, 13.8 / 6.3 |
| 9,500 | Not run, 21.5 / 10.1, 18.2 / 9.3 | 15.1 / 8.2, 15.7 / 7.3, 33.8 / 6.7 |
| 10,000, `b859855` on another machine | | 20.2 / 11.7 *, 67.6 / 13.6, 16.3 / 7.9 |

At 10,000 the busiest node uses 95% of its core, and an operation takes 90 µs against floors of 16 and 50. The profile at 9,000 is flat: workers 28%, the log's sync 11%, cache misses
and scans 10%, compactions 9%, sweeps 8%, socket writers 6%. The new build spends 1 to 7% more CPU at one rate.

With 6.5 KiB values on six nodes at 3,000, the write p99 went from 10.5, 15.0 and 11.0 to 8.8, 10.5 and 8.6 ms. Eighteen nodes at 4,000 had a p99 of 1.5 to 4.7 s with no core
above 77%, so their one disk probably binds. That was not run with the old build. [large-values.md](../decisions/large-values.md) has the later profile.

On several cores, `kv` at 768 clients went from 242, 299 and 334 thousand to 272, 306 and 328. Six alternating runs of `scan --cores-per-node 2` on the busy machine gave
323 to 528 MB/s before (median 370) and 266 to 493 after (median 330), which does not exclude a loss. [scan-read-ahead.md](../decisions/scan-read-ahead.md) found none.

At `0df729e`, the `kv` search chose 1,536 clients, and gave 397,700, 380,200 and 395,500 a second at a write p99 of 18.2 ms. No older build ran beside it, so the rise may be the machine and the client count.
