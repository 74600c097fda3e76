# The node-to-node transport

## Problem

A message costs far more than its bytes, so frames must share messages without waiting for each other. A heartbeat
must not wait behind appends or snapshots. A peer that returns must be reached at once, because until then its shards
have no spare replica. All figures are from one shared 32-core EPYC virtual machine with other jobs running.

## Batching

One goroutine per peer and class takes the whole queue and sends it as one gRPC message. There is no timer: frames
collect while the previous message is being sent. `go test -bench Send -cpu 1 ./internal/transport`, 1 KiB frames,
sender and receiver together, one run:

| Frames in flight | Frames per message | Time per frame |
| --- | --- | --- |
| 1 | 1.0 | 55.7 µs |
| 16 | 16.0 | 7.4 µs |
| 256 | 240 | 2.7 µs |

Heartbeats, appends and calls have a TCP connection each. Streams on one connection would share a socket buffer, so a
16 MiB append would delay a heartbeat by its whole transmission time. Framed TCP was not built or measured.

## Reconnecting

The time from a peer's return to the first frame delivered, with a frame offered every 10 ms. The peers were in two
network namespaces. The silent partition was a wrong static ARP entry, which loses packets without any error. Each
cell is one trial, in milliseconds.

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

The codec first marshaled into gRPC's default buffer pool. That pool has no size between 32 KiB and 1 MiB and zeroes a
buffer's whole capacity on reuse, which hits exactly the size of a batch of appends. Marshal plus unmarshal, in µs,
three alternating runs (`go test -bench Codec ./internal/wire`):

| Design | 2 KiB | 40 KiB | 300 KiB |
| --- | --- | --- | --- |
| gRPC's pool | 1.7, 1.5, 1.9 | 36, 36, 36 | 138, 105, 127 |
| Power-of-two pool, no zeroing (chosen) | 2.0, 2.0, 1.3 | 22, 22, 13 | 132, 146, 109 |
| Also no zeroing of the receiver's copy | 1.9, 2.0, 1.7 | 19, 21, 17 | 125, 150, 148 |

Only the gain at 40 KiB exceeds the noise. The third row was a wrong guess and was dropped.
