# An isolated node accepted a revoked token without end

**Found by** the developers, who documented it, and by an independent model that tested faults under load.

**Symptom.** A node without any link still served a token minutes after its revocation.

**Cause.** A node's copy of the tokens never expired, so that an outage of the catalog does not stop the data shards.

**Fix.** A node refuses all tokens with `unavailable`, on open streams too, once it has asked every neighbor in vain and has had no response for 5 s.
Its neighbors include every node that it shares a shard with, so it is in no majority, and follower reads need the catalog anyway. One response restores the tokens.
Counting a whole pass keeps a node with one reachable neighbor among many from alternating.

**Not fixable.** Two or more nodes that reach only each other see the same messages whether the catalog is down or has revoked a token behind a partition.
They must serve their shards in the first case, so they accept the token in the second. The same holds for a node of a cluster of two that has a shard's only voter.

**Tests.** `TestIsolatedNodeRefusesTokensUntilOneNeighborAnswers` has the bound of 10 s on a virtual clock, and `TestIsolatedNodeStopsAcceptingARevokedToken` real processes.
`TestNodeRestartedWithoutTheCatalogKnowsTheTokens` had a lone survivor, and now has a second restarted node without a copy beside it.

**Cost.** The last running node of a cluster gives its metrics and its list of waiting shards only to a node certificate.
After a partition, a node refuses tokens until its next read of the log succeeds.
The script of [the batch goroutines' bug](batch-goroutines.md) sends tokens to such a lone survivor, so it no longer applies.
