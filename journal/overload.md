# Overload, fairness and restarts

## Admission

A fixed limit on requests in progress is wrong either way. A low one refuses a burst of 9,000 concurrent calls that would finish in 100 ms. A high one
lets a standing queue add seconds of latency. So there are two. Bytes are limited at once, to an eighth of the memory budget. The count is limited to
2,048 a worker, but only after it has been exceeded for 250 ms. Tenants with at most four requests in progress are never shed.

A window with per-tenant queues was considered and not built. A shard without a majority would hold slots for seconds, and stall the node's other shards.

Within a shard, an entry holds at most 128 writes, and each tenant's first 16 go ahead of a backlog. That bounds how long one tenant can hold a worker.

## Refusals cost CPU

With three times the peak offered to one-core nodes, 56% of the peak succeeded. A node still has to read and decode a 1 KiB put that it refuses. The Go
client now repeats a refusal locally for 5 ms, for that shard and tenant. On the same 8-core machines that gave 57% and 67%, but the generators were
saturated there, so those runs say little. `docs/performance.md` has the figure from a machine where they were not.

## Rolling restarts

The first `rolling-restart` run had 8,549 failed requests and a worst latency of 1.6 s. Each node did hand over its leaderships. But the status showed
all shards served while the node restarted before it was still silent, so its followers' only majority included a node that could not yet answer.

Heartbeats now say whether a node is catching up, and a drain waits for such peers. The same run then had no failure and a worst latency of 31 ms.

## Watermarks of idle shards

With a 2 s cleanup interval, 4,000 idle shards proposed 1,990 entries a second, all of them watermarks. A shard with no garbage now waits 30 to 90 s.
A read at a timestamp, a scan or a watermark query restores the short interval for one entry, so nobody who looks sees a stale watermark for long.

## Follower reads and the watermark

The independent check found followers answering, exactly, below a watermark that the leader had already reported. Options:

| Option | Why not |
| --- | --- |
| Document it | The API promises that such reads are refused |
| Report the minimum over all replicas | One isolated follower would freeze the reported watermark |
| Report the minimum over live replicas, and give followers a lease | Inexact across leader changes, and follower reads would stop with their leader |

Leaders now act on a safe point 3 s after receiving it, and a follower answers only at or above one that it confirmed within 2 s. Cleanup is 3 s later.

## What is still missed

On a machine where the generators were not saturated, 61% of the peak succeeded, and 40% in a second run with cleanup active throughout. Recovery took
5 to 6 s. The nodes' cores were full, and CPU per successful operation rose from 21-23 to 38-54 µs. No profile of an overloaded node was taken. Suspects:
the pacer leaves flushes a sixth of the core, so a backlog builds that outlasts the overload; and the rising load makes the controller move leaders.

A flood of 4,096 clients on one tenant stays below the count limit and fills the cores, so other tenants' p99 rises tenfold. Shedding a dominant tenant
whenever another is active would fix that, and would also refuse any single large client beside a small one. It was not tried.
