# Connection limits

**Problem.** Both listeners accepted without bound, and Pebble's file cache assumed 10,000 descriptors. Idle connections, which need no token, took every
descriptor. The next new table or log segment then failed with `too many open files`, which stops a node (S6), and peers could not reconnect before that.

## Options

| Option | Verdict |
| --- | --- |
| Stop accepting at a limit, as `netutil.LimitListener` does | Not built. It saves the storage, but peers and operators wait behind the idle connections |
| Shorter timeouts alone | Not built. Handshakes already had 5 and 10 s, and a client that reconnects defeats any timeout |
| A port of its own for peers | Not built. It changes every deployment, and does nothing for clients and operators |
| One limit for each of three classes, and eviction from the largest owner | Chosen |

A caller's identity is known only after its handshake, so a node must accept first and decide later. That needs a class for unknown callers in which new
connections displace old ones. Two rules protect a real handshake there, also from a flood at its own address. Connections that have sent nothing are an owner of their own.
And no connection is evicted within a grace period, during which the node does not accept. The period is the longest that still empties a full backlog
of 4,096 in a second: 31 ms with 1,024 descriptors, and 1 s with the defaults of the systemd unit.

The victim is the least recently used in a sample of 32. A list in order of use would need a lock on each read. A second-chance flag was
rejected on paper: every new connection has it set, so one pass clears all flags and evicts the oldest connection, which is the healthy one.

Each protocol closes idle connections in its own way, because only gRPC's `GOAWAY` ends one without a race. The Go client needed no change: it forgets a stream that
ends without calls, and repeats a call that races with the closure under the same request ID. The client of `11d02b0` sat idle for 125 s on a
secured cluster, which closed both of its streams; its next put took 4.5 ms.

## What failed

The first version did not pass a framed stream's connection to the limiter, so peers stayed `unauthenticated`. Two of the three scenarios of
`TestIdleConnectionsBeyondTheDescriptorLimitStopNoService` still passed. The one with a token showed peers being evicted until it timed out.

On two busy cores, with a grace period of 10 ms, a flood of TLS handshakes evicted each other and no probe was answered for 90 s. Giving 250 ms to every connection that
had sent a byte was worse: idle HTTP/2 connections then held the backlog for over the 2 s that a Go client waits. Only a handshake in progress gets them now, and an HTTP 401 closes its connection.
Below 8,192 descriptors or 512MiB of memory, a flood that stalls in mid-handshake therefore delays others by more than a second.

The scenario without a token then took 72 s and 146 s on two cores, and a third run of the test was stopped after 200 s, probably because the healthy client was evicted as silent before it sent its first byte.
With `TCP_DEFER_ACCEPT` it took 43, 44 and 48 s. On 32 cores the two secured scenarios take about 27 s, against 5 and 9 s before these changes; that was not traced.

## Left as it is

- The CPU time of TLS handshakes had no limit. [bugs/handshake-flood.md](../bugs/handshake-flood.md) adds one.
- Outgoing connections and log segments have a reserve, not a limit.
- Callers behind one address of an unsecured cluster are one owner.
