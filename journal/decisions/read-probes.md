# Confirming current reads by probes between nodes

## Problem

Since current reads confirm their leader, `parcel` had missed its read limit at every useful rate. Each shard ran Raft's ReadIndex, with two rounds in flight.
A read waited for a free round, then for the round trip, and only then ran. Every round cost a heartbeat and a response for each follower of each shard.

The floor on the benchmark's rig is its round trip of 2 ms, plus 0.35 ms by which the injected delay is late. The median was 6.5 ms.

## Options

| Option | Verdict |
| --- | --- |
| Leases by default | Excluded: a frozen clock makes a read stale |
| Sixteen ReadIndex rounds in flight | An earlier prototype had a p99 of 10.5 ms, and it adds messages |
| A probe on the heartbeat connection, answered by its reader | In that prototype 1.2 ms faster at the median, for a third more write calls. A node whose workers hang would keep answering |
| A probe as a message in Raft's frames, answered by a worker | Chosen |
| The client sends its read through a follower, which attests its binding | Not built. It would replace the round trip by one hop, but needs a second path for the response |

## Design

The essay is in `internal/replica/store/probes.go`. `model/probe.pml` checks the exchange, and five mutants fail. `lease.pml` with `PROPERTY=BINDING` checks the invariant behind it, through elections and a change of members.

- Each worker has its own probes, and an answer returns to it by the shard ID that routes every message. Only the responses of reads on other tasks need a lock.
- The epoch identifies the asker's run too, because a restart of either node ends it. An answer therefore needs no boot ID.
- A supporter that gets a frame anyway is always asked. The fastest one is asked as well, unless the other is within twice its time. A late answer makes the next tick ask both.
- ReadIndex remains for a sole voter, a leader without a bound follower, and cluster version 3.

## Gain of this change alone

Three alternating runs of 8 s on six nodes of three cores, with 100,000 keys and before cleanup starts.

| | ReadIndex | Probes |
| --- | --- | --- |
| 90,000 a second, runs within the limits | 0, at a read p99 of 21.0, 11.1 and 10.9 ms | 3 |
| 216,000 a second, µs an operation | 53.2, 50.0, 46.4 | 48.4, 45.1, 45.9 |

## Wrong guess

The prototype's test of the epoch check cut off the successor, and passed here without the check. The leader had probed the successor as its faster supporter, and learned of the new epoch from a heartbeat first.
The test now lets both followers answer.

## The proposal window

A shard had four entries of 128 KiB in flight, whatever the round trip. It now has one for each millisecond of the round trip to its nearest supporter, from 4 to 32.
With puts of 6.5 KiB over 30 ms, three alternating runs rose from 2,216, 2,153 and 2,238 a second to 13,049, 14,693 and 13,212. Those compare whole builds, not this change alone.
A fixed window of 32 was not chosen, because on a short link it would let one shard put 4 MiB ahead of the others.
