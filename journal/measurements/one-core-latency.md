# Tail latency on one core

## The problem

The first `parcel` runs on one-core nodes had a median read of 1 ms and a p99 of 200 ms, with the cores 60% busy. The p99 was the same at
2,000 and at 4,000 operations a second per core, so it was not queueing.

Unless stated otherwise, the figures here are single runs of 20 to 30 s on 8-core virtual machines: 6 nodes of one core and 256 MiB, 40 shards, the
generator on the other two cores, 4,000 operations a second per core. Those machines differ, and runs of one build differ by a factor of two
or more at the p99. [request-path.md](../decisions/request-path.md) has alternating runs on a quiet machine.

## Wrong guesses

| Guess | Test | Read p99 |
| --- | --- | --- |
| As it was | | 207 ms |
| Waiting for a ceiling, or for a session timestamp | Equal clocks | 190 ms |
| Slow syncs | Data on tmpfs | 133 ms |
| The garbage collector, at its memory limit | `--memory 2GiB` | 754 ms |

The last one was the clue. The stall grew with the memtable, so it was the flush.

## Flushes starve the network poller

Go polls the network only when no goroutine is runnable, or every 10 ms. While a flush runs, each hop of each request therefore waits 10 ms.

| Attempt | Read p99 | Verdict |
| --- | --- | --- |
| `GOMAXPROCS=2`, so that the kernel schedules | 164 ms; 190 instead of 148 µs an operation | Dropped |
| Background work waits for a byte that it sends through the poller (`internal/pacing`) | 15 ms | Kept |
| That and `GOMAXPROCS=2` | 25 ms; 186 instead of 160 µs | Dropped |

`runtime.Gosched` does not poll, and a sleep idles the core for a millisecond, so neither was tried.

## A sync holds the only scheduler slot

At 7,000 operations a second per core the latency was high while the core was 62% busy. The runtime takes the slot from a goroutine in a system call
only if its monitor sees the same call twice, and the monitor backs off to 10 ms. So the core idled through every `fdatasync`.

Calling the runtime's `entersyscallblock` gives up the slot at once. On four machines the read p99 went from 24, 94, 56 and 37 ms to 17, 12, 27 and 47 ms,
and the median fell on all four. CPU per operation rose by 4 to 19%, because batches became smaller. It needs `go:linkname`; the standard library has no such call.

## The rig distorted itself

The injected link delay held 40 MB of pointers in each node and made a fifth of all allocations. With a 128 MiB heap limit that doubled the collections.

## Batch sizes

Each variant ran once on each of four machines, in rotating order, at 4,500 operations a second per core. Medians:

| Variant | Write p50 | Write p99 | Read p99 | µs an operation |
| --- | --- | --- | --- | --- |
| Two entries in flight; background work gets up to a third of the core | 9.0 ms | 38 ms | 26 ms | 153 |
| A sixth of the core | 7.2 ms | 28 ms | 17 ms | 156 |
| Four entries in flight | 7.8 ms | 28 ms | 16 ms | 151 |
| One entry in flight | 9.6 ms | 37 ms | 24 ms | 151 |

The second and third are shipped together. The ranges overlap, so this is weak evidence.

All variants had occasional stalls of about 130 ms. One cause was found by reading, and its effect not measured by itself: a client that learned one
half of a split dropped its route to the other half, and waited for the directory.

Recycling goroutines removed `runtime.newstack`, 6% of the profile. Its effect on throughput was below the noise.

## Distance from the roofline

[one-core-throughput.md](one-core-throughput.md) continues from this state.

The computed floor is 16 µs an operation with everything batched, and 50 µs with one request a message. A one-core node at 6,000 operations a second
spends 123 µs, because hardly anything batches: a Raft entry holds 1.5 writes, and a node sends 3,900 Raft messages and syncs 400 times a second. Its profile is flat:

| Part | Share |
| --- | --- |
| Flushes and compactions | 14% |
| gRPC's socket reads and writes | 18% |
| Raft, proposing and stepping | 12% |
| The log's write and sync | 7% |
| Memtable inserts | 6% |
| Cache misses and billing scans | 6% |
| Sweeps | 6% |
| Answering reads and writes | 6% |
| Scheduler, collector, codecs, injected delay and the rest | 25% |

CPU per operation falls as the load rises, to about 100 µs at 7,000 a second, so the core itself would carry about 10,000. The latency limits
bind first: a flush, a compaction or a collection on top of 70% load queues requests for tens of milliseconds.

[Framed TCP](../decisions/peer-transport.md#framed-tcp-against-grpc-streams) later replaced the gRPC streams. Not tried: values outside the memtable, which would shorten flushes; and a strict
placement with two peers a node, which would batch three times as well but cannot balance load.
