# The cost of a request before the store

## Problem

HTTP and gRPC should serve gets and puts at twice the rates of `b6f5f55`. **They do not: the rates are unchanged within the noise.** Multi-gets, scan pages and gets of a shard
that the called node leads became cheaper.

The figures are from a throwaway driver with three one-core nodes on tmpfs, 64 callers and values of 100 bytes. They are the CPU time of the called node, which saturates first.
The 32-core EPYC machine was shared, and at a load average of 30 to 100 its times vary by a factor of two. Compare only figures of one row or table.

## The floor

Servers that only return a constant value with the same headers, on one core at a load average of 7, three runs:

| Server | µs a get | `b6f5f55`, forwarding to the leader |
| --- | --- | --- |
| One read and one write of a socket | 10.3, 8.3, 9.0 | |
| fasthttp 1.80 | 12.6, 11.4, 12.1 | |
| `net/http` | 22.3, 19.8, 20.0 | 34.5, 30.6, 34.6 |
| gRPC with the node's options | 12.0, 11.0, 11.6 | 23.4, 22.9, 32.0 |

The Go client takes 5.4 µs for a get, and the node forwards with the same code. So `net/http` permits 1.3 times the rate, and gRPC 1.4 times, if decoding, admission and deadlines cost nothing.
The rest of the profile is flat: the memory account, the contexts and the token checks each take 3 to 5%. gRPC already had reused goroutines, static windows, pooled buffers and generated codecs.

| Way to double the rate | Why it was not built |
| --- | --- |
| fasthttp | It would reach 1.9 times at most. Its read buffer must hold all headers, for which the API allows 128 KiB. It does not cancel the call of a client that has gone, and it writes a response after the handler has released its memory |
| A connection loop around `http.ReadRequest` | Estimated from the profile at 1.6 times, for owning chunking, `100 Continue`, draining and shutdown |
| A gRPC server on `http2.Framer` | Likewise a protocol to own. It is also the only way found to end the two dependencies on gRPC's internals, because no public call shows a message's length before it is read, or that a response has been sent |

## Changes

Each row compares the final build with the same build less that change, in three alternating runs. A batch or a page has 100 keys, and a page's values have 1 KiB.

| Change | Case | µs without | µs with |
| --- | --- | --- | --- |
| Local calls are submitted together | HTTP get at the leader | 89, 100, 74 | 40, 63, 58 |
| | gRPC get at the leader | 43, 42, 42 | 27, 32, 39 |
| A multi-get starts no goroutine for each key | gRPC | 1,311, 1,185, 1,273 | 649, 342, 537 |
| | In the Go client | 877, 695, 1,121 | 278, 162, 203 |
| A page is copied once when it is decoded | gRPC | 456, 513, 486 | 312, 250, 344 |
| | In the Go client | 219, 252, 210 | 163, 162, 156 |
| gRPC's metadata is read once; HTTP parses no absent query or origin | HTTP get | 56, 51, 45 | 50, 44, 52 |
| | gRPC get | 66, 45, 45 | 26, 36, 52 |
| A batch's goroutine grows its stack in one step | gRPC write batch | 2,605, 1,951, 1,729 | 1,417, 2,297, 1,753 |

The last two changes are within the noise, and only their profiles support them. Stack growth was 30% of a multi-get with a goroutine for each key, and is 6% of a write batch.

A local call woke the store's worker, which Go runs ahead of the other callers. Each get then had its own cycle and its own probe. The first caller of a batch now yields before it submits,
which took the node from 1.96 to 1.06 write calls for an HTTP get, and from 1.02 to 0.18 for a gRPC get. A lone call does not yield.

The first design of the multi-get returned all responses together. It would have held up to 32 MiB outside the memory account while one key was slow, and delayed each retry until then.
Results are therefore passed on as they arrive. Write batches still take a goroutine for each key, because a write by name resolves its tenant between attempts.

**No gain:** raw system calls on the HTTP and gRPC sockets, which keep the runtime's monitor thread asleep. A gRPC get took 52, 52 and 38 µs against 51, 62 and 36, and a put was slower in all three runs.

## Against `b6f5f55`

| µs | `b6f5f55` | After |
| --- | --- | --- |
| HTTP get | 70, 47, 60 | 50, 44, 52 |
| gRPC get | 42, 43, 38 | 26, 36, 52 |
| HTTP put | 64, 84, 67 | 60, 65, 66 |
| gRPC put | 54, 33, 47 | 63, 64, 68 |

The gRPC put is worse, as it was before these changes (50 against 39 in one run). Its profile has the same shares, and the node makes 0.36 write calls for each instead of 0.27.
The shorter rounds and coalescing of [the read tails](../measurements/read-tails.md) are the probable cause.

## TLS and large values

One run each of `interfaces --cores-per-node 1 --calls 5000 --tenants 100`, in calls a second without and with `--secure`. The differences are mostly within the noise.

| | Go client | gRPC | HTTP |
| --- | --- | --- | --- |
| Put of 100 bytes | 16,500; 22,800 | 10,000; 7,000 | 8,300; 7,500 |
| Get of 100 bytes | 36,600; 46,600 | 18,800; 16,300 | 15,400; 13,500 |
| Put of 1 MiB | 120; 99 | 97; 80 | 109; 93 |
| Get of 1 MiB | 993; 613 | 710; 437 | 670; 656 |

Left for later: a node encodes a chunked response into a buffer of its own, which is 18% of a scan of 6.5 KiB values, and base64 is 35% of an HTTP page with a large value.

## Time in the Go client and the generator

A read was thought to spend over a millisecond in the client, partly because Go's timers wake the generator in whole milliseconds. An instrumented `parcel` at 225,000 a second on the six-node rig,
on tmpfs and an otherwise idle machine, timed each request from its scheduled arrival to its write. Three runs of 5 s:

| Generator's timer; the client writes at | p50, µs | p99, ms | Write calls an operation | Load cores busy |
| --- | --- | --- | --- | --- |
| Go's; a sixteenth of its calls | 356, 235, 222 | 57, 2.3, 1.5 | 0.10, 0.13, 0.14 | 59, 52, 45% |
| A `timerfd`, at most every 200 µs | 401, 398, 365 | 3.6, 3.0, 2.3 | 0.13, 0.13, 0.14 | 49, 51, 41% |
| Every 400 µs | 552, 530, 519 | 3.4, 3.6, 2.2 | 0.13, 0.13, 0.13 | 49, 42, 42% |
| Every 200 µs; a tenth | 492, 487, 470 | 2.1, 2.9, 2.8 | 0.09, 0.09, 0.09 | 49, 45, 40% |

**Wrong guess:** responses wake the process so often that its timers are 50 µs late at the median. The precise timer only adds delay, and was not kept.
The first run was the first on a new machine, and its generator fell behind. That was not traced.
A tenth saves a third of the write calls for about 0.1 ms, which may suit a network where packets are scarce.

The generator's cost is mostly that of waking idle cores: at 24,000 a second the scheduler is 27% of its profile, and socket calls 11%.
On a node, decoding and submitting requests are 2% of `parcel`, encoding responses 1.4%, and the stream writers' socket calls most of 6%. Neither end was changed for single operations.

## `kv` beside etcd

The only rig available was three one-core nodes with one core of load, on the busy shared disk. Driftproof served 48,300 to 67,000 a second in four runs, three of them within the limit.
etcd met the write limit only with two clients, at 770 a second, so that ratio says nothing. The highest rates in the search, without the limit, were 69,800 and 3,750.
