# On slow links, a node that had been away never rejoined its data shards

**Found by** an independent model that tested restarts, with round trips of 1.2 s.

**Cause.** A peer stays excluded until the catalog has replaced the checkpoint. Each attempt was abandoned after 5 s, which one transaction exceeded.

**Fix.** An attempt has 30 s, like the controller's own transactions.

**Test.** `TestReturningNodeRejoinsOverSlowLinks` fails without the fix.

**Cost.** None measured. An attempt whose response is lost is repeated by the router within that time.
