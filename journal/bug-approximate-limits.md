# The rate limit at the start of load, and the size of a key group

**Found by** the developers. The first is [open](bug-rate-limit-overshoot.md), and the second is [fixed](bug-key-group-overshoot.md).

**Rate limit.** A node without recent demand has the tenant's whole limit until its next report, so N nodes can admit N times the limit for a second.
Until they exchange a message, a node cannot tell load on itself alone from load on all. A share of 1/N would refuse a tenant below its limit at every start and failover,
and asking the controller first would make those requests wait for the catalog. `TestRateLimitHoldsWhenLoadStartsOnSeveralNodes` shows it.

**Key group.** The leader measured a group after a write, on another task, so the put that crossed the limit succeeded.
