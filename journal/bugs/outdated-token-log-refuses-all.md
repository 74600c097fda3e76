# A node that restarted beside an outdated token log refused every token

**Found by** the developers, as a known cost in [token-revocation.md](../decisions/token-revocation.md).

**Symptom.** Without the catalog, a restarted node that reached only nodes that had missed a revocation answered all tokens with `unavailable`.

**Cause.** It stored only the sequence number of its last revocation, so it could not identify the revoked tokens in a shorter log.

**Fix.** The file `revoked-tokens` has a bit for each revoked ID. With it, any complete copy starts the node, and only those IDs are refused.
The file names its sequence number, and is ignored unless `last-revocation` has the same. The earlier rule therefore applies after an earlier build has
saved a revocation, after a crash between the two writes, and to a damaged file.

**Tests.** `TestRestartedNodeBesideAnOutdatedLogRefusesOnlyRevokedTokens`, `TestNodeRestartedBesideAnOutdatedTokenLogAcceptsValidTokens`.

**Cost.** A revocation writes a second file on each node, with one bit for each entry of the log: 110 KB for 876,000 tokens.
