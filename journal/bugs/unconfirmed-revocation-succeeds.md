# `token revoke` exited with 0 while a node still accepted the token

The manual stated this limit. An independent model that ran stress tests showed it on three nodes.

**Symptom.** With one node cut off from its peers, `token revoke` exited with 0. That node answered the token's `/metrics` requests 40 s later.

**Cause.** The unconfirmed nodes were only a field of the output. `Client.RevokeToken` discarded them.

**Fix.** The command prints the same output, and exits with 1 unless every node has confirmed. `Client.RevokeToken` returns `ErrOutcomeUnknown`. The tester's script requires the status 0, so it no longer applies.

**Tests.** `TestEveryInterfaceNamesTheUnconfirmedNodes` and `TestRevocationReachesNodeThatIsCutOffFromTheCatalog`. Both had required success.

**What remains.** A single isolated node [refuses all tokens](isolated-node-accepts-revoked-token.md). A group of nodes accepts the token until a message reaches it, or until it is stopped. It cannot tell its isolation from an outage of the catalog, during which known tokens must keep working.
A maximum age of its copy of the tokens would turn each long outage of the catalog into an outage of every tenant, and of the monitoring.

**Cost.** The command fails while any node is down.
