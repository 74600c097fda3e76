# One batching rule

## Problem

Only one-core nodes batched their wake-ups, by [pausing the process](../measurements/one-core-throughput.md). That needed a detector for closed loops in the client, a wire field,
and a call of `runtime.ReadMemStats` to force polls. Nodes with three cores woke for every packet, and took 83 µs for an operation of `parcel`. In their profile at 60,000 a second,
socket calls were 13%, log syncs 10%, the scheduler 8%, and advancing Raft 11%. Heartbeats on Raft frames, the boot record, the checks at apply and the memory budget were each below 0.6%.

## Options

| Option | Verdict |
| --- | --- |
| Pause every scheduler slot | Not built: background work could not use the pause |
| Space the workers' cycles | Kept. It batches entries, syncs and writes to sockets, but each arriving packet still wakes a thread |
| Also let the readers sleep | Not built: Go's poller is edge-triggered, and wakes for a packet whether or not a goroutine waits |
| Also raise `SO_RCVLOWAT` on busy sockets, and poll them once a round | Kept. A non-blocking read ignores the mark, so it is set only when polling starts and ends. It also saves the read that returned `EAGAIN` |
| Time the rounds with `time.Sleep` alone | Not built: epoll rounds to milliseconds. An unread `timerfd` ends the wait on time |

A node cannot recognize a closed loop: by Little's law, 64 clients on loopback and an open loop across zones have about as many requests in progress.
So the interval is half of the commit latency, which bounds what any caller loses, and rounds need a write rate that a lone client cannot reach.

## Measurements

Single runs of 7 s with 400,000 keys and a retention of 5 s, at 171,000 operations a second unless stated. The virtual cores waited 3 to 5 s for the host's in each second,
so the latencies of this series mean little. Each row adds to the one above it.

| Six nodes of three cores | µs an operation | Read / write p50, ms |
| --- | --- | --- |
| Before | 79.4 | 0.7 / 5.4 |
| Cycles up to 2 ms apart | 58.7 | 3.2 / 15.2 |
| Polled sockets | 46.9 | 3.5 / 16.4 |
| Followers apply every 20 ms | 46.3 | 2.9 / 13.1 |
| At 280,000 | 41.4 | 5.4 / 28.9 |
| Two workers instead of one | 41.6 | 4.3 / 21.8 |

| Eighteen nodes of one core | µs an operation | Read / write p50, ms |
| --- | --- | --- |
| Before, with pauses | 80.4 | 2.1 / 14.0 |
| Rounds and polled sockets | 65.5 | 2.3 / 10.9 |
| Syncs as ordinary system calls, without `go:linkname` | 43.3 | 11.1 / 70.7 |
| That, with `GOMAXPROCS=2` | 74.3 | 3.7 / 18.9 |

**The `go:linkname` stays.** Without it a sync holds the only scheduler slot, and a spare slot costs 13% more CPU.

Followers apply lazily because the leader repeats an old commit index in its appends. Raft permits that at any time, so no state on the follower changes.
Its gain is within the noise once rounds have made the entries larger.

## Wrong guesses

- The measured round trip includes the wait for a round at both ends, so the interval rose to its limit on every rig. The rule now subtracts the current interval.
- Storing short keys inside the cache's entries should have saved a cache miss. A benchmark gave 1,865, 1,854 and 1,495 ns against 1,134, 1,618 and 1,676, so it was dropped.

## gRPC and HTTP

Each gRPC call grew a new stack, 15% of the entry node's profile. With 128 reused goroutines, gets of 100 bytes from 64 callers on one-core nodes went from 19,100 and 22,900 to
26,800 and 32,400 a second. HTTP made 15,300 and 19,300, and the Go client 153,000 and 155,000. The Go client spreads its calls over three nodes, where the others use one.
HTTP spends 36% of that node in system calls, one write and two reads for each request, and 30% in the handler, so little is left to remove.
