# Each node admits a whole rate limit when load starts (open)

**Found by** the developers, in [the first measurements](rate-limits-and-monitoring.md): 2,803 puts in the first second at a limit of 1,000.

**Cause.** `limiter.applyResponse` gives a node without recent demand the tenant's whole rate, and its bucket fills to one second of that. It learns of the others' demand
only with its next report. N nodes can thus admit N times the rate and the burst. No data is lost.

**No fix is free.** Without a message, an idle node cannot tell load on itself alone from load on all nodes. It either admits the whole limit, which is too much in the second case,
or less, which refuses or delays a tenant under its limit in the first.

**A fix needs** shares that are leased, so that their rates and bursts never sum to more than the limit:

- A node without a share asks the controller at once, and holds the request for that round trip. Granting it may first need a recall from another node.
- A share expires, and a new controller waits for its predecessor's shares or learns them from reports.
- While the catalog is unavailable, nodes need a fixed split of the limit. Otherwise a limited tenant's requests depend on the catalog, which they do not today.
- New messages, gated on a cluster version.

A fixed 1/N for an idle node needs no message, but refuses a tenant with one hot shard for about a second after each start of load or failover.
It also exceeds the limit while an active node holds the whole of it. Neither design was built.

**Test.** `TestRateLimitHoldsWhenLoadStartsOnSeveralNodes` is expected to fail.
