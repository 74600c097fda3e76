# Tenant usage

Billing could learn a tenant's size only by exporting it, and an operator could not tell which tenant made the load.

## Keys and bytes

| Option | Outcome |
| --- | --- |
| Counters that apply maintains | Not built. A follower applies without reading, so it does not know the length of the value that a put replaces. Counters also give no figure at a past timestamp, and a split would have to recount |
| The engine's size estimate | Used only to rank. It includes garbage and omits the memtable. A tenant of 640 bytes beside one of 100 MiB was estimated at 8 MiB |
| A keys-only scan in the client | Has no value lengths, and sends every key |
| A scan page that returns only totals | Chosen. It inherits the timestamp, fence, watermark, pacing and authorization of a scan. The engine knows a value's length without reading it |

The client sums key ranges, not shards: `VisitShards` can see a shard twice after a merge.
The first version failed as a whole at the first refused page, so a rate limit kept a large tenant from ever being counted. A page is now repeated.
On nine local nodes with 9,009 tenants and 113,000 keys, under 2,000 operations a second on a heavily shared machine, `tenant usage` took 2.3 s and 1.3 s.
It has not been run on 300 million keys.

The checker recomputes each usage from the recorded writes. Writes with an unknown outcome make that a range, so the workloads scan at the same timestamp to narrow it.

A list of all tenants is paged by time as well as by count: a page ends before the first tenant that missed the deadline. With a fixed page size, one timeout would have to cover a thousand tenants.

## Request rates

A counter for each tenant would add a map lookup to every request. Each leader already keeps the key of every 17th request, to find split keys.
The node's meter divides the new samples by tenant once a second, and reports only that second. Averaging on the node would keep every tenant of the last
minutes in each report, so the controller averages. In the first of those runs the estimates summed to 2,198 a second, for 2,004 operations plus billing scans and audits.
The first three tenants had 223, 109 and 71, and Zipf's law gives the ratio 6:3:2.

`BenchmarkTenantRanking`, with 9,000 tenants on 600 nodes: 0.9 ms for each second's sample, and 3.8 ms for each status.
