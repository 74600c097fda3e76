# A secured cluster without a majority fired no critical alert

**Found by** an independent model that ran Prometheus with the documented configuration. The fix for [isolated nodes](isolated-node-accepts-revoked-token.md) caused it, so it was never released.

**Symptom.** With two of three secured nodes down, only the warning `DriftproofNodeDown` fired, which links to the procedure for one lost node.

**Cause.** After about 10 s, the survivor refuses every token, also the scraper's. Its series ended before `DriftproofShardsUnavailable` had held for a minute.

**Fix.** `DriftproofMostNodesDown` is critical, fires when under half of the nodes can be scraped, and links to the procedure for a lost majority. It also covers the loss of all nodes.
Serving `/metrics` on an isolated node was rejected: a revoked token could then read them.

**Test.** A case of `TestAlertsFire` fails without the rule. With real nodes and Prometheus, the alert fired.

**Cost.** It also fires if the scraper's token is revoked, or if Prometheus is cut off from the cluster.
