# On slow links, a node that had been away never rejoined its data shards

**Found by** an independent model that tested restarts, with round trips of 1.2 s.

**Cause.** A peer stays excluded until the catalog has replaced the checkpoint. Each attempt was abandoned after 5 s, which one transaction exceeded.

**Fix.** An attempt has 30 s, like the controller's own transactions.

That was not enough. In one seed the two remaining voters then needed 43 and 56 s to elect leaders, probably because the random part of their backoff was shorter than a message's delay. It is now at least three round trips.

**Test.** `TestReturningNodeRejoinsOverSlowLinks` fails without the fix.

**Cost.** None measured. An attempt whose response is lost is repeated by the router within that time.
