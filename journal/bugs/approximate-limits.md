# The rate limit at the start of load, and the size of a key group

**Found by** the developers. Both are documented inaccuracies, and both are still open. The attempts to fix [the first](rate-limit-overshoot.md) and [the second](key-group-overshoot.md) were not kept.

**Rate limit.** A node without recent demand has the tenant's whole limit until its next report, so N nodes can admit N times the limit for a second.
Until they exchange a message, a node cannot tell load on itself alone from load on all. A share of 1/N would refuse a tenant below its limit at every start and failover,
and asking the controller first would make those requests wait for the catalog. `TestRateLimitHoldsWhenLoadStartsOnSeveralNodes` shows it.

**Key group.** The leader measures a group after a write, on another task, so the put that crosses the limit succeeds. An exact limit needs the group's size
in the replicated state, and the previous value's size in every put. `TestKeyGroupStaysWithinItsSizeLimit` showed it, until [that was built for large groups](key-group-overshoot.md#the-fix).
