# The node-to-node transport

## Problem

A message costs far more than its bytes, so frames must share messages without waiting for each other. A heartbeat
must not wait behind appends or snapshots. A peer that returns must be reached at once, because until then its shards
have no spare replica. All figures are from one shared 32-core EPYC virtual machine with other jobs running.

## Batching

This is the first design, on gRPC streams. One goroutine per peer and class takes the whole queue and sends it as one gRPC message. There is no timer: frames
collect while the previous message is being sent. `go test -bench Send -cpu 1 ./internal/transport`, 1 KiB frames,
sender and receiver together, one run:

| Frames in flight | Frames per message | Time per frame |
| --- | --- | --- |
| 1 | 1.0 | 55.7 µs |
| 16 | 16.0 | 7.4 µs |
| 256 | 240 | 2.7 µs |

Heartbeats, appends and calls have a TCP connection each. Streams on one connection would share a socket buffer, so a
16 MiB append would delay a heartbeat by its whole transmission time.

## Framed TCP against gRPC streams

gRPC's reads and writes were 18% of a one-core node's profile, and each message passed through two of its goroutines. Commit `6cde7c1` moves the peer
frames and the client's batches to `internal/framing`; its parent has the gRPC streams. The choices:

| Question | Choice | Rejected, by reasoning |
| --- | --- | --- |
| Sharing the port | gRPC's credentials hook reads 8 bytes after the TLS handshake, and takes the connection if they are the preface | A second port needs configuration. ALPN does not exist in plaintext |
| Who writes | The producer, if the message is alone and small; otherwise one goroutine for each connection | Always the producer: one system call for each response |
| Never blocking a worker | A layer below TLS keeps what the socket refuses, and the queue is not read again until that is written | A write deadline breaks a TLS connection for good |
| Several frames in one write | Copied into a pooled buffer | `writev` does not pass through TLS |
| The read that returns `EAGAIN` after each message | Kept | Waiting after a short read can miss a FIN that came with the data |

Three alternating runs each on 8 cores, `efaefcf` against framed TCP alone. `kv` had three nodes of two cores and 384 clients, for 6 s. `parcel` had six nodes of
one core at 15,000 operations a second, for 8 s. [put-latency.md](../measurements/put-latency.md) has the figures for one client.

| Figure | gRPC | Framed TCP |
| --- | --- | --- |
| `kv`, thousands of operations a second | 107, 105, 96 | 104, 114, 110 |
| `kv`, server CPU per operation, µs | 41.2, 38.8, 44.2 | 39.4, 37.8, 39.6 |
| `kv`, load cores busy | 78%, 73%, 74% | 66%, 65%, 65% |
| `parcel`, server CPU per operation, µs | 258, 269, 278 | 232, 259, 261 |
| `parcel`, load cores busy | 63%, 66%, 65% | 38%, 46%, 46% |
| `parcel`, read p50, ms | 0.66, 0.66, 0.70 | 0.47, 0.54, 0.56 |
| `parcel`, write p99, ms | 32, 21, 18 | 12, 15, 15 |

A second series, with the next section's change and the raw clock read, was less clear. `kv` made 108, 107, 122 against 108, 120, 112 thousand. `parcel` took 271, 252, 274 against
242, 254, 253 µs, at a write p99 of 19, 43, 18 against 34, 17, 15 ms. With TLS, two pairs of `kv` made 113, 111 against 123, 120 thousand.

So a node saves about 6% of its CPU, and a client with small batches 30%. The 18% was mostly the kernel's work, which stays. Throughput and p99 moved within the noise.
The costs are that no HTTP/2 proxy can carry the Go client, and that `client.WithDialOptions` became `WithDialer`.

## One connection for both directions

The first framed version sent more packets than gRPC, which no CPU figure showed. Each direction had its own connection, so nearly every frame was answered
by a bare TCP acknowledgement. Since `464f8f3` a node sends on the stream that its peer opened. If both dial at once, the lower node ID's stays, and a frame in
flight on the other may be lost. Packets a second between the six nodes of the `parcel` rig, from `ss -ti`, one run each:

| Design | With data | Bare acknowledgements | All |
| --- | --- | --- | --- |
| gRPC | 10,300 | 5,100 | 15,400 |
| Framed, one connection for each direction | 11,800 | 9,400 | 21,200 |
| Framed, shared (chosen) | 11,900 | 3,100 | 15,000 |

Two further ideas are in commit `09af9cf`, and `75f42c6` removes them. All packets between nodes, without an injected delay, two runs each:

| Design | 3,000 operations a second | 15,000 |
| --- | --- | --- |
| gRPC | 5,290, 5,310 | 15,300, 19,000 |
| Framed, shared | 4,160, 4,110 | 13,100, 13,800 |
| Also `TCP_QUICKACK` off before each write | 4,300, 4,210 | 14,500, 15,300 |
| No write by the producer | 4,110, 4,060 | 12,700, 12,900 |

The last row also saved 8 to 10% of the clients' packets, which suggested turning direct writes off on one core. But once a one-core node paused after
bursts (`3a19cd0`), five alternating runs showed no gain: 11,500 to 12,800 packets with direct writes, 12,000 to 13,700 without, and 193 to 200 against 192 to 197 µs.

## Reconnecting

The time from a peer's return to the first frame delivered, with a frame offered every 10 ms. The peers were in two
network namespaces. The silent partition was a wrong static ARP entry, which loses packets without any error. Each
cell is one trial, in milliseconds, with gRPC streams. Framed TCP keeps the same dial and timeout, and was not measured again.

| Design | Process restart, five times | Partition of 0.7 s | 2.3 s | 4.1 s | 7.2 s | 9.5 s |
| --- | --- | --- | --- | --- | --- | --- |
| Redial every 80 ms | 6, 8, 47, 21, 15 | 392 | 1,476 | 3,010 | 24 | 4,217 |
| Plus `TCP_USER_TIMEOUT` of 1 s | 75, 49, 12, 11, 65 | 360 | 621 | 863 | 825 | 801 |
| Plus overlapping dials (chosen) | 11, 95, 35, 53, 86 | 328 | 4 | 71 | 55 | 67 |

- gRPC's keepalive ping cannot do this job: a client's interval has a minimum of 10 s. Its timeout parameter also sets
  `TCP_USER_TIMEOUT` on Linux, and that is the part that helps. Without it the old connection survives, and TCP's
  exponential retransmission backoff decides when traffic resumes. The 24 ms in the first row is luck.
- With the old connection gone, the next wait is the kernel's retransmission of the SYN, a second later. A dial
  timeout of 80 ms would avoid it, but could never connect across a slower link. So a new attempt starts every 80 ms,
  each lives for a second, and the first to finish wins.
- A partition shorter than the 1 s timeout still ends at TCP's next retransmission. Acknowledging heartbeats in the
  transport would detect it sooner, at the price of doubling their messages. It was not built.

The cost is about 12 connection attempts a second for each class in use toward a dead peer, close to the heartbeat
rate. They stop within 90 s of the last frame.

## The codec

It now serves only gRPC's calls. The codec first marshaled into gRPC's default buffer pool. That pool has no size between 32 KiB and 1 MiB and zeroes a
buffer's whole capacity on reuse, which hits exactly the size of a batch of appends. Marshal plus unmarshal, in µs,
three alternating runs (`go test -bench Codec ./internal/wire`):

| Design | 2 KiB | 40 KiB | 300 KiB |
| --- | --- | --- | --- |
| gRPC's pool | 1.7, 1.5, 1.9 | 36, 36, 36 | 138, 105, 127 |
| Power-of-two pool, no zeroing (chosen) | 2.0, 2.0, 1.3 | 22, 22, 13 | 132, 146, 109 |
| Also no zeroing of the receiver's copy | 1.9, 2.0, 1.7 | 19, 21, 17 | 125, 150, 148 |

Only the gain at 40 KiB exceeds the noise. The third row was a wrong guess and was dropped.
