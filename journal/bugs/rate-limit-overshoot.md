# Each node admits a whole rate limit when load starts (open)

**Found by** the developers, in [the first measurements](../decisions/rate-limits-and-monitoring.md): 2,803 puts in the first second at a limit of 1,000.

**Cause.** `limiter.applyResponse` gives a node without recent demand the tenant's whole rate, and its bucket fills to one second of that. It learns of the others' demand
only with its next report. N nodes can thus admit N times the rate and the burst. No data is lost.

**No fix is free.** Without a message, an idle node cannot tell load on itself alone from load on all nodes. It either admits the whole limit, which is too much in the second case,
or less, which refuses or delays a tenant under its limit in the first.

**A fix needs** shares that are leased, so that their rates and bursts never sum to more than the limit:

- A node without a share asks the controller at once, and holds the request for that round trip. Granting it may first need a recall from another node.
- A share expires, and a new controller waits for its predecessor's shares or learns them from reports.
- While the catalog is unavailable, nodes need a fixed split of the limit. Otherwise a limited tenant's requests depend on the catalog, which they do not today.
- New messages, gated on a cluster version.

**Attempt.** A node took its demand and 1/N of the unused rate, where N is the smaller of the tenant's shard count and the node count. That needs no message.
In the simulator, with a limit of 50 and three leaders:

| Load | Today | With 1/N |
| --- | --- | --- |
| A flood on three nodes: puts in the first second, three seeds. The bound is 100 | 252 to 263 | 115 to 116 |
| 40 puts to one shard every 5 s, a sixth of the limit: puts admitted of 200 | 200 | 85 |

The first node to report sees no other demand, which probably explains the remaining excess. The refusals are inherent: without a message, a bound of twice the rate
leaves an idle node 2/N of it, and they recur with every burst. Refusing a tenant far below its limit is worse than one second of excess, which load control bounds, so the change was not kept.
The leases were not built.

**Early reports** were considered later, and not built. A node would report as soon as a tenant has used a quarter of its burst, and charge that to its new share.
The first node to report still sees no other demand, so it takes a second round. The shares then come from demands that were measured at different moments, and their sum is only near the limit.
The test's bound is exactly the rate and the burst, so it would pass by chance. Each start of a limited tenant's load would also cost the controller two reports from each node.

**Tests.** `TestRateLimitHoldsWhenLoadStartsOnSeveralNodes` is expected to fail. A fix must also pass `TestRateLimitAdmitsBurstsBelowItOnOneNode`.

**Loans from the controller** were worked out on paper too. A node would get only the share of its recent demand, and borrow the rest from one bucket on the controller while it holds the request.
Today's shares overlap for every tenant below its limit, not only at the start, so all growth of a node's load would wait for the catalog. And a share cannot be recalled from a dead or former leader before its next report is due.
A tenant above half of its limit would then be refused after each transfer of leadership, although a rolling restart must fail no request. Admitting on credit during the round trip avoids the wait, but lets a concurrent flood take a burst on each node again.

**Three more designs** avoid the catalog, and were worked out on paper only.

| Design | Objection |
| --- | --- |
| Each node keeps a copy of the whole bucket, and tells the others what it has taken | Nothing waits or is wrongly refused, and the test's sequential writers would be held near the bound. A concurrent flood still takes a burst on each node before the first message, so the bug would remain |
| A node paces the excess over 1/N instead of refusing it | The burst of 40 takes until the next report, about a second, for a tenant at a sixth of its limit |
| The leader of the tenant's first shard has the only bucket, and lends batches to the others | Exact, and free for a tenant with one shard. Otherwise each start of load waits for a round trip, and for a timeout while that shard is down. The shares must stay as the fallback, and one shard answers every node |

The last is the one to build, if a second of excess ever matters more than that latency. With no wait at all, no design exists: a concurrent burst of 40 on one node must pass, and three nodes that each see one admit 120.
