# Advancing the safe point

## Problem

A version must stay readable for the retention, and a snapshot for its TTL, although clocks step, shards' clocks differ by up to
`max_clock_skew`, and the catalog's leader may change every few seconds. Cleanup must still make progress.

## Which timestamp

The first four rows were tried by changing the finished code, and the named tests failed.

| Option | Failure |
| --- | --- |
| Clock less retention | A step of one hour sweeps an hour of history (`TestForwardClockStepSweepsNothingEarly`) |
| Samples of the catalog's timestamps | After a failover these are ahead of every clock, which shortens the retention by as much (`TestSafePointKeepsRetentionOnTheSlowestShard`) |
| Samples of the controller's clock | A shard with a slower clock loses the difference (the same test) |
| Samples of the clock less the skew bound | While clocks are stepped back, shards can issue timestamps below earlier samples (`TestWritesDuringABackwardClockStepKeepRetention`) |
| Samples in memory only (not built) | The safe point never moves if leaders change more often than the retention |
| Stored samples of the clock less the skew bound, lowered to every later sample (chosen) | |

The safe point is the newest sample that is older than the retention in running time, and at most the clock less retention and
skew. It trails the clock by the retention, plus the skew bound, plus up to two GC intervals.

The retention counts from a write's timestamp, not from its acknowledgement. The two differ by the write's latency.

## Running time

Each transaction adds the monotonic time since the previous commit of the same epoch, and the controller commits at least once a
second. The clock is read after the root and before the commit, so the intervals of two controllers cannot overlap. The time
between controllers is not counted. The time between two answers of the shard adds at most 2 s: without that limit, a paused cluster would sweep its history on
resuming (`TestDowntimeIsNotRunningTime`). The cost is one catalog entry a second in an idle cluster.

A snapshot expires when its TTL has passed both in running time and on the clock less the skew bound.

## Holds

The obvious design sends every tenant snapshot to every node as a hold. With a snapshot for each of 9,000 tenants, every create would
send that list to all nodes. A hold above the safe point has no effect, though, and a new snapshot is accepted only at or
above what its tenant is already permitted. So the stored record has just the holds below the safe point, changes at most once
a GC interval, and is not written by a create. A node can apply any committed version of it, however late.

A snapshot at an explicit timestamp holds the tenant that had the name at that timestamp, because reads by name see that one
(N3). Holding the current ID would let its predecessor be purged (`TestSnapshotHoldsOnlyTheRequestedTenant`).

A snapshot without a timestamp takes its transaction's read timestamp, which is above the fresh timestamp of its span (T9).
Taking the fresh timestamp itself could fail forever where asking 4,000 shards takes longer than a short retention.

## A slow leader

On 600 machines cleanup stopped for 4.5 minutes ([fleet.md](../measurements/fleet.md)). The first guess, that the 14 takeovers lost the running time, was wrong: with 15 nodes on one machine and the leader
paused every 12 s, the safe point trailed by at most 48 s, as billing snapshots held it. A slow leader reproduced it, even without a takeover: the catalog's five nodes shared one core with 24 busy loops for 140 s.

| Cause | Change |
| --- | --- |
| An advance was six requests in sequence under one timeout of 3 s, and every attempt started again. All other changes waited behind it | Each request has its own timeout, and three reads run in parallel |
| One of them was a scan of the snapshots, which queued behind tenants' scans | The handle caches the snapshots for one version of the root |
| An advance that committed after 5 s was never published | It may take 30 s |
| A transaction added at most 2 s of running time, however long it took | The limit applies between two answers of the shard |
| Reports timed out after 1 s, so no node got the safe point | The timeout grows to 3 s with failures |
| A snapshot whose creation timed out had an ID that nobody knew, and held cleanup for its TTL | The caller repeats the request in the background and deletes the result. The workload also retries its deletions |

`TestSafePointAdvancesOnASlowLeader` delays transactions, scans and reports in turn; before the changes, each alone stopped the safe point for good.
Three alternating runs with real processes, all changes together:

| | Before | After |
| --- | --- | --- |
| Versions removed a second on a node, in the last 75 s | 0.2, 0.0, 0.1 | 565, 163, 247 |
| Greatest lag of the safe point | 158, 165, 162 s | 74, 88, 120 s |

About 700 a second would have kept up, so a leader with 4% of a core still falls behind. Snapshots held the safe point for much of the third run, and answers more than 2 s apart still lose running time.

## A paused controller

[The fourth independent check](../reviews/independent-check.md) found two follower reads that were answered, exactly, below a reported watermark. Their node had run the controller and
was paused for 6.6 s. On resuming, that controller confirmed its old safe point to its own node. The wrong assumption was that a deposed leader steps down within a second:
that second does not pass during a pause. The random simulation had not shown it.

| Option | Result |
| --- | --- |
| Confirm only under the catalog's lease | It needs the lease in the replica's published status, which would change with each heartbeat |
| Confirm only within a second of the last commit | A controller that commits once a second would skip confirmations at random |
| Send the age of the last commit, and shorten the confirmation by it | Chosen. A commit is fenced by the epoch, so no successor existed when it began |

Its review found two related faults. The time since a report was read from Go's clock, which stops in a system suspend; it now comes from the clock of the leases.
And the same deposed controller reported a drain as complete, because it took every node for stopped. It now checks its epoch first. Status and the shard list can still be outdated for that moment.
