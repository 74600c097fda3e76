# Revoked tokens stayed in every node's memory

**Found by** the developers, as a consequence of [the design](../decisions/token-revocation.md#why-the-log-is-not-compacted).

**Symptom.** 500,000 revoked tokens took 332 bytes each on every node, permanently.

**Cause.** A node kept every entry, because a peer accepted only a log without gaps, and every hash, so that a delayed repeat of a creation could not restore a token.

**Fix.** From cluster version 3, a node removes both entries of a token whose revocation is at least 256 entries old. The same tokens take 9 bytes each.
The catalog's log is unchanged, so no reader of it can miss a revocation, and no stored format changes.

- A page with a gap carries the bit set of all revoked IDs. The receiver applies that before it skips any entry, and saves it like any revocation. A build without the field stops at the gap.
- A node keeps 8 bytes of each hash, and refuses a creation that matches a removed token. After it has passed a gap, it first reads the missing hashes from the catalog.
- A repeat of the revocation reads the token from the catalog.

**Tests.** `TestRevokedTokensLeaveTheLog` fails without the fix. `TestRemovedTokenStaysRevokedOnALaggingNode` fails without the bit set, and without the read of the missing hashes.
`TestTablesAgreeWithTheLogAfterAnyOrderOfPages` compares tables with a model under delayed pages and restarts. `TestNodeLearnsARevocationThatItsPeerHasRemoved` runs seven processes.

**Cost.** An active token takes 309 bytes instead of 292. A removed token is an unknown one: a request with it waits for a read of the catalog, and gets `unavailable` without the catalog.

**Left.** The catalog kept all entries, until it got [a checkpoint](revoked-tokens-in-the-catalog.md).
