# Clocks and ceilings

## The problem

Clocks in the fleet are up to 600 ms apart, and leaders change every few minutes. Two things can go wrong at a change:

1. The new leader stamps a write at or below an earlier write.
2. The new leader stamps a write at or below a timestamp that the old leader has already *read* at. The read then was not exact.

A hybrid logical clock alone prevents neither. It orders events that are linked by messages, and says nothing about a restart or
about a read, which leaves no message behind. "Start above everything applied" prevents the first case only.

## What other systems do

This is from a survey of their documentation and issue trackers, not from running them.

| System | Protects reads across a leader change by | Cost |
| --- | --- | --- |
| Kudu | Nothing: it documents that snapshot reads may not repeat | None |
| Spanner | Leases that never overlap, with timestamps inside the lease | A successor waits out the lease |
| TiKV | One central oracle that saves a bound ahead of itself, and jumps to it after a failover | A round trip to the oracle per transaction |
| YugabyteDB | A ceiling on every append and heartbeat, returned in votes | A heartbeat per shard |
| CockroachDB | Leases from support between pairs of stores | A fork of the Raft library |

We took the jump from TiKV (a successor starts above the bound and does not wait for its clock), the floor in votes from
YugabyteDB, and renewal per pair of nodes from CockroachDB.

## Timestamp layout

46 bits of Unix milliseconds and 18 bits of counter in one `uint64`. The successor of a timestamp is `t + 1`, so a counter
overflow needs no special case. A millisecond holds 262,144 writes, so a shard whose floor is ahead of its clock keeps
writing without moving its physical part.

## How far ahead the ceiling is

The first plan was a fixed second ahead of the local clock. Working through a failover showed a cost to shards that did not fail:

- The successor starts about 1,000 - 450 = 550 ms ahead of the old leader's clock.
- Every session that touches the shard carries that timestamp to all other shards.
- A node whose clock is 600 ms slower than the old leader's sees it 1,150 ms ahead, beyond `max_clock_skew` (750 ms), and must hold
  those requests for 400 ms (T7).

Widening T7's tolerance does not help: ceilings would have to cover the wider tolerance, and the next failover would jump further.

The ceiling is therefore 500 ms ahead of *the timestamps in use*, which sessions keep near the fastest clock, and at most 1 s ahead
of the local clock. A failover takes about as long as that window, so the floor is close to the present when the successor starts.
The price is that a sync stall of about 400 ms on a majority already blocks reads. Writes are blocked by such a stall anyway.

## Detecting skew

Each heartbeat bounds the peer's wall clock against the *local monotonic* clock. The design called for two mechanisms, a
comparison with peers and a detector of local steps. This one is both: a local step shows as skew from every peer at the next reading,
before any message is exchanged. If all clocks step together, the next heartbeats clear it.

A sample is an interval as wide as its round trip. A peer counts as skewed only if the whole interval is outside the bound, and a wide
sample does not replace a narrow one that it overlaps, so slow links are never taken for skew.
