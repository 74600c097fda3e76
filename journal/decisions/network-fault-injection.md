# Injecting network faults

## Problem

`PUT /debug/faults` must block or delay a node's traffic with its peers, on open streams too, and never its traffic with
clients. Clients and peers use the same port and the same batch service, and on loopback they have the same IP address.
Benchmarks run with fault injection on, to skew clocks, so an inactive fault must cost almost nothing.

## Options

The choice was made by reasoning; only the last option was built.

| Option | Why not |
| --- | --- |
| Firewall rules and `netem` | They need root and Linux, and cannot tell a forwarded request from a client's |
| A proxy or a `net.Conn` wrapper | The accepting side does not know who dialed until it has parsed HTTP/2. A wrapped connection also loses gRPC's `TCP_USER_TIMEOUT` |
| Dropping frames in the transport | It misses forwarded requests and membership calls, so an isolated node would still answer through its peers |
| gRPC interceptors, with the caller's address in metadata (chosen) | |

## Consequences

- A block cancels the whole RPC. Dropping one message and continuing would be a fault that TCP cannot produce.
  Unlike a real partition, it is therefore noticed at once. Pausing a process gives silence.
- Sleeping in each send would cap a stream at one message per delay. Messages go through a queue with their due times
  instead, and a goroutine reads ahead to record arrival times. In simulated time, 999 requests and their responses take
  200 ms in total at a delay of 100 ms (`TestDelayPipelinesAndKeepsOrder`).
- The delay applies to what a node sends and to what it receives, so one setting slows both directions of its links. A
  round trip grows by the delay twice for each end that has one.
- The queues and their goroutines exist only while the delay is above zero. Otherwise a message costs a few atomic loads.

## After the move to framed TCP

Streams no longer pass through gRPC, and their hello names the dialer before any frame. So the objection to a socket wrapper fell: streams now have one, below TLS,
which delays bytes instead of cloned messages. Unary calls keep the interceptors. A blocked stream is closed, so only the blocking node knows the reason.
`peer_send_delay_ms` delays one direction, and needs no goroutine that reads ahead.
