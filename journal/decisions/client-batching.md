# Batching calls in the client

## Problem

A message costs far more CPU than a request inside it, and the goal is 300,000 calls a second from one process.
Batching must add no wait to a lone call, and a caller may reuse its buffers as soon as a call returns.

## Choice

One stream for each node, at first of gRPC and now of [framed TCP](peer-transport.md#framed-tcp-against-grpc-streams). A caller encodes its request into the open batch under a mutex and waits on a pooled
channel. One goroutine sends whatever has accumulated; the node does the same for responses. Encoding at that point is
the copy that makes cancellation safe. A call has no timer or context of its own: one 25 ms watchdog for each
stream expires calls, and stops while the stream is idle.

A call that is the stream's only one is written by its caller, and likewise its response, because nothing could join either.

Responses are decoded with a copy of each value. Aliasing the receive buffer would save that copy, but one cached
1 KiB value would then pin up to 256 KiB.

## Measurements

These are from the gRPC stream. `BenchmarkCallOverhead`: both ends in one process, 1 KiB values, 512 callers, 4 threads, three alternating runs. The
32-core virtual machine had a load average of 25 to 35 from other work, so wall times are noise and CPU times are
inflated. Only the differences mean something.

| Change, by itself | Without | With | Kept |
| --- | --- | --- | --- |
| The woken sender yields once before it takes a batch | 1.8, 2.3, 3.7 calls a batch | 13, 24, 27 | Yes |
| It yields before every batch | 13, 24, 27 calls a batch | 12, 18, 20 | No |
| Pooled `Request` structs, get | 18.9, 19.2, 19.9 µs of CPU | 17.8, 18.0, 18.2 | Yes |
| The same, put | 20.3, 21.4, 21.4 µs | 19.3, 20.1, 20.1 | Yes |
| No `select` on the context, get (upper bound, measured with `context.Background`) | 17.8, 18.0, 18.2 µs | 16.5, 16.6, 16.8 | No |

The first guess was that "whatever queued during the previous send" would batch by itself. It does not: `SendMsg` only
enqueues, and Go runs a woken goroutine next, ahead of the other callers. The yield fixes that. Its effect on wall time
was within the noise in this benchmark, where a batch costs the node nothing.

Dropping the `select` would need the watchdog to poll contexts, which delays cancellation by up to a tick. That is
not worth 7%.

Before pooling, against three node processes (`BenchmarkCluster`, one shard, one run, the same load): 120,000 gets
and 47,000 puts a second with 512 callers, at 18 to 21 µs of client CPU and three allocations a call. The goal has not
been shown. The profile is flat: allocation and garbage collection about 22%, `select` 10%, the scheduler 10%, system calls 9%.
