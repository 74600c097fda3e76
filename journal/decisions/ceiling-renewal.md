# Renewing ceilings: in the log, or per node pair

## The problem

Every shard needs a ceiling that a majority holds durably, a few hundred milliseconds ahead of the present, and a current read needs
proof of leadership. With 4,000 shards, anything done per shard per interval dominates an idle node.

## Design A: the ceiling is replicated state

Commit `3daed79`. A renewal rides on a write or is an entry of its own, proposed on demand.
A current read waits for Raft's ReadIndex. Leaders send Raft heartbeats every 200 ms.

One bug showed only with slow links. A blocked request read the clock again after each renewal, so when a commit took longer than the
window, it was always above the new ceiling and nothing was ever served. A blocked request now falls back to its first reading.

## Design B: one heartbeat per node pair

Shipped. `internal/lease` and `internal/shard/promise.go` describe it. It departs from the first design in four ways:

- **A release is mostly asked for.** Retransmission needs state in a replica that a snapshot or a removal may replace. So anything that
  needs a bound follower's vote or binding makes it ask its leader, and a node answers for any term that it no longer leads.
  That alone was not enough: an independent review found that a lost release could leave a shard without a leader. A former leader that
  cannot campaign now repeats its release, and a follower also asks when it redirects a client.
- **Ended epochs leave one floor per node**, not one per replica. An ended epoch's ceiling is in the past about 100 ms later.
- **A membership change does not pause the leader.** Quorums one step apart intersect, so grants under the old configuration bind elections
  under the next one. Every entry carries the high-water mark, which binds all later ones. The ceiling is recomputed from the applied
  configuration and never carried over. `model/` checks this.
- **A heartbeat is its own reply.** Each carries the grant for the peer's previous one. That halves the messages, and costs up to 100 ms of
  each 400 ms lease. A request that is blocked on the ceiling triggers an extra exchange.

Each request adds the measured round trip to its peer. Without that, a link slower than the window would deliver every grant too late.

## Elections

Raft's election timer draws from a source that cannot be seeded, and counts ticks, which idle replicas do not get. Followers therefore never tick
Raft. They campaign when their leader's epoch ends, in an order that a hash of the shard ID decides, 40 ms apart. A vote request that arrives just
before the receiver's own epoch ends is kept for 100 ms; dropping it would cost a full retry.

With asynchronous log writes, Raft sends vote requests before the candidate's new term is durable. A candidate could win on its peers' votes,
crash, and win the same term again with another log. Vote requests now wait for the sync.

## Measurements

A is `3daed79`. B is `c45f09b`, whose only other change to a node is the storage engine's support for splits (`3b3c049`).
Neither has the later work on the request path. Both ran under the driver of `e904ebd` through `--binary`, with a local patch
that prints the counters of `idle` during `parcel` too. The builds
alternated for three runs each on a quiet 32-core EPYC virtual machine. A cell is the median run, with the worst run in parentheses.
Rates are for the whole cluster. A network message is a batch of frames between two nodes.

### 4,000 idle replicas a node

`idle --retention 5s --settle 8s --duration 4s`

| Figure | A | B |
| --- | --- | --- |
| Idle: CPU of the worst node, % of a core | 46.0 (46.5) | 20.7 (21.5) |
| Idle: memory of the worst node, MiB | 204 (225) | 203 (206) |
| Idle: Raft entries a second | 2,298 (2,465) | 1,973 (1,974) |
| Idle: Raft messages a second | 93,935 (98,120) | 31,572 (31,665) |
| Idle: network messages a second | 220 (238) | 109 (111) |
| Idle: syncs a second | 46 (46) | 42 (46) |
| First get to a cold shard, median of 50, ms | 2.13 (2.14) | 0.75 (0.83) |
| First get to a cold shard, slowest of 50, ms | 5.5 (7.3) | 14.2 (20.6) |
| First put to a cold shard, median of 50, ms | 2.83 (3.14) | 1.94 (2.06) |
| First put to a cold shard, slowest of 50, ms | 16.2 (33.0) | 3.8 (8.5) |
| Read-only: reads a second | 20,122 (19,111) | 59,588 (57,724) |
| Read-only: Raft entries a second | 12,981 (13,481) | 1,977 (1,985) |
| Read-only: Raft messages a second | 308,177 (322,095) | 31,975 (32,711) |
| Read-only: network messages a second | 29,510 (31,396) | 218 (229) |
| Read-only: syncs a second | 4,063 (4,093) | 50 (53) |
| Recovery from a 2 s disk stall, s | 0.07 (0.09) | 0.07 (0.10) |
| Elections during that stall | 0 (0) | 0 (0) |
| Cold start, s | 0.65 (0.73) | 0.96 (0.98) |
| Restart, s | 0.95 (0.96) | 1.18 (1.22) |

At `c45f09b` every shard proposes a watermark once per cleanup interval, even when idle. With the rig's 2 s that is 2,000 entries a second,
which matches all of B's entries above. Neither build meets the targets of 5% of a core and 100 entries a second on this rig.
Both predate the rarer watermarks of idle shards (`internal/shard/watermark.go`).

### Failover

`failover --rounds 2 --cases kill,pause --duration 2500ms --warmup 1s`. A run has 8 shard outages for each fault. No request of the load failed.

| Write outage, ms | A | B |
| --- | --- | --- |
| `SIGKILL`, median shard | 485 (489) | 442 (448) |
| `SIGKILL`, worst shard | 518 (548) | 467 (481) |
| `SIGSTOP`, median shard | 480 (510) | 449 (463) |
| `SIGSTOP`, worst shard | 528 (559) | 478 (487) |

### `parcel` at 36,000 operations a second

`parcel --rate 36000 --keys 300000 --duration 10s --warmup 2s`. The default rig has 20 replicas a node, on 18 nodes of one core. For 4,000
replicas a node, add `--nodes 3 --cores-per-node 4 --shards 4000 --memory 2GiB`. The runs are shorter than the retention, so they do not
show cleanup in a steady state.

| Figure | A, 20 replicas | B, 20 replicas | A, 4,000 replicas | B, 4,000 replicas |
| --- | --- | --- | --- | --- |
| Server CPU per operation, µs | 377 (377) | 340 (342) | 231 (231) | 226 (228) |
| Raft entries a second | 7,679 (7,872) | 7,678 (7,912) | 14,473 (14,517) | 8,380 (8,393) |
| Raft messages a second | 177,252 (180,289) | 61,522 (63,136) | 316,211 (316,594) | 88,314 (88,378) |
| Network messages a second | 81,416 (83,719) | 42,104 (42,767) | 27,333 (27,875) | 25,572 (27,383) |
| Syncs a second | 13,713 (14,219) | 14,525 (14,702) | 6,314 (6,368) | 6,694 (7,174) |
| Current read p50, ms | 4.54 (4.54) | 0.70 (0.77) | 5.50 (5.50) | 0.66 (0.68) |
| Current read p99, ms | 154 (195) | 82 (94) | 18.2 (19.7) | 4.0 (4.9) |
| Write p50, ms | 5.57 (5.76) | 5.25 (5.70) | 6.27 (6.34) | 4.42 (4.42) |
| Write p99, ms | 168 (193) | 137 (154) | 20.0 (21.3) | 9.5 (11.3) |
| Runs within the latency limits | 0 of 3 | 0 of 3 | 0 of 3 | 3 of 3 |
