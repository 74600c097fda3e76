# A maximum age for a node's token table

## Problem

An independent model cut two of five nodes off from the rest. They were a majority of a tenant's shard, and served gets and puts with a revoked token at its last probe, 38 s later.
Nothing would have ended that. The rule for a lone node did not apply, because each had a neighbor.

The earlier verdict was "impossible": the group cannot tell a partition from an outage of the catalog. That is true, and it leaves a choice between the two harms.

## Options

| Option | Result |
| --- | --- |
| No limit | A leaked token works for as long as the partition lasts |
| Refuse tokens unless the node reaches a majority of all nodes | The catalog's majority can be in the smaller part, and revoke there |
| A lease that `token revoke` waits for | Exact, but a short lease ties all traffic to the catalog, and a long one blocks the command |
| Count from the node's own last read of the catalog | A node with one broken link would expire, although its peers keep it current |
| Count from the last time that the table was complete, and pass that on (chosen) | One rule for partitions, outages and broken links |

The default of 10 minutes is a judgement, not a measurement. It is ten times the repair delay, and far above any failover.

## Design

A read of the catalog, or a log length from the controller, sets the time. A sync response carries the *age*, so no clocks are compared. The receiver adopts it only once it has all of the sender's entries,
and subtracts it from the time at which it sent the request, so each exchange errs toward older. Two nodes therefore cannot keep each other fresh.

A restarted node that knows no time counts from its start, and does not pass that on. Any peer's age replaces it, even a greater one.
The remaining gap is a group whose nodes all restart together: it gets one more period. Closing it would need either a stored wall-clock time, which a wrong clock defeats and each refresh must sync,
or no tokens at all after a restart during an outage of the catalog.
The gap turned out to be unbounded, and [the time is now stored](../bugs/restarts-renew-token-table.md).

The age shares its switch with the rule for a lone node, so open streams, `/readyz` and the reads in progress follow it without further code.

## Cost

An outage of the catalog beyond the limit stops all requests with tokens, including the scrapes of `/metrics`. A node certificate still works.

**Test.** `TestCutOffGroupRefusesTokensAtTheMaximumTableAge`; the safeguard `tokens-in-cut-off-group` removes the rule.
On five real nodes with a limit of 15 s, the two that were cut off served the revoked token 8 s after the cut, and answered 503 at 16 s and 24 s.
