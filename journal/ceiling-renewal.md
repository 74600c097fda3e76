# Renewing ceilings: in the log, or per node pair

## The problem

Every shard needs a ceiling that a majority holds durably, a few hundred milliseconds ahead of the present, and a current read needs
proof of leadership. With 4,000 shards, anything done per shard per interval dominates an idle node.

## Design A: the ceiling is replicated state

Tag `baseline`, commit `3daed797a5c4cd05f4fe4241016fdc691ea58128`. A renewal rides on a write or is an entry of its own, proposed on demand.
A current read waits for Raft's ReadIndex. Leaders send Raft heartbeats every 200 ms.

One bug showed only with slow links. A blocked request read the clock again after each renewal, so when a commit took longer than the
window, it was always above the new ceiling and nothing was ever served. A blocked request now falls back to its first reading.

## Design B: one heartbeat per node pair

Shipped. `internal/lease` and `internal/shard/promise.go` describe it. It departs from the first design in four ways:

- **A release is asked for, not retransmitted.** Retransmission needs state in a replica that a snapshot or a removal may replace. Instead,
  anything that needs a bound follower's vote or binding makes it ask its leader, and a node answers for any term that it no longer leads.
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
