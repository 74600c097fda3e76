# A watch is a long-polling read

**Problem.** A consumer could learn of changes only by scans, which showed six updates as one, and cost a request for each tenant and interval. In a trial as a new user, that was the first reason to choose another store.

## The resolved timestamp

| Option | Verdict |
| --- | --- |
| Close timestamps in the log, as CockroachDB does | An idle shard needs an entry or a side channel for each interval, and writes must stay above a timestamp that trails by seconds |
| Push from followers | A follower knows only the applied timestamp, which stands still on an idle shard |
| A read by the leader | Chosen. T2 to T5 already keep every later write above any timestamp that was read at, so no rule is new and nothing is logged |

A poll without `at` takes the clock, or moves below the first pending write, so that it never waits for a commit. `findUnresolvedTimestamp` is the one place that knows what may still be applied below the high-water mark.
Locks of transactions belong there. The plan lowered the timestamp only for a pending write in the polled span. That saves one commit's latency of a figure whose goal is 2 s, and needs a search, so it was left out.

`model/watch.pml` has 805,000 states, and fails without each of ten rules. Merges are not in it: they end lineages as a split does, and have a scenario and a safeguard.

## Pull, not push

A pushed stream needs a queue for each consumer, a rule for its overflow, and a catch-up that hands over to it without a gap. Those hand-overs are where other stores have lost events.
With polls, the position is only in the consumer. Redirects, retries, relays, authorization and revocation are those of every read. A slow consumer polls later, and is then answered by the engine.

The price is a request for each batch of events. The leader keeps one second of changes in memory, only while it is polled. An unwatched shard pays one comparison for each applied entry.

- **A waiting poll bypasses the scheduler,** which would take 1,500 of them on a node for a standing queue, and throttle their tenants. It is charged to a queue of its own, by the same rule for owners. It also does not count toward the client's coalescing, which would have delayed every put of that process by 1.5 ms.
- **Two sizes of polls bound a watch's memory.** One page of 1 MiB for each of 4,000 shards would be 4 GB. Small polls share 8 MiB and return what fits, and at most four pages are in progress.
- **`max_delay` is in the client,** aligned so that all polls share their frames. The plan had it in the node, whose tick of 20 ms is too coarse.
- **A page is only a division of the cursor's spans.** The keys before its end are at the new timestamp, one key may be at a timestamp in between, and the rest is at the old one. So a cursor resumes within a key, and an initial scan, a catch-up and a merge use one loop.
- **All shards check the cursor before the first event.** HTTP can then answer 410, and a slow shard has acquired the starting timestamp before the consumer learns it. The price is that a watch cannot start during an outage of one of its shards.

## Lineages

[The design](scan-cursor.md) needed two corrections.

- A deposed leader with a frozen clock does not know its successor's lineage, and would refuse a valid cursor. The cursor's applied timestamp therefore passes through the ceiling first, which that leader cannot do. The model's mutant `STAMP_NOT_ACQUIRED` shows it.
- The records are stored apart from the shard's state, which every batch rewrites. Their number follows the elections within the retention period, and has no other bound.

A leader from before the upgrade has no lineage, and logs one entry at its first poll. The ID is a hash of the run's boot ID, the shard, the term and the sequence. A term alone repeats after a rollback (`ID_FROM_TERM`).

## Measurements

[Performance](../../docs/performance.md#watches) has the results. At first only the polls that had returned events were aligned to `max_delay`. Beside `parcel`, watches then cost 8 to 15% of the CPU and raised the current read p99 to 14 to 19 ms.
The next run aligned every waiting poll, and also collected the load generator's garbage less often, so it does not show which of the two helped.

## Wrong guesses

- The first watch of idle shards logged one entry on each, although no poll asks for a watermark. The cause was the timestamp read that finds the present, which now has `ignores_watermark`.
- Removing the poll's own `acquire` failed no test at first, because the next poll passes its `since` through the ceiling a moment later. The scenario now pauses the consumer before the transfer.
- A check of the token before each delivery failed no test when removed, because every poll is already authorized when it is sent and when it returns. It was deleted.
- Random seeds found `tenant_deleted` below the starting timestamp, for a watch that began after the fence.

## Left out

- Partitions have equal numbers of shards, not of requests. Only an administrator can read the loads, and placement already splits hot shards.
- A hold moves with the cursors that were sent, its whole duration late, because the node cannot know which one was saved. Never moving it would make it a longer retention.
- A tenant's `tenant_deleted` has the timestamp of its highest fence and not `deleted_at`, which a tenant's token cannot read from the catalog.
