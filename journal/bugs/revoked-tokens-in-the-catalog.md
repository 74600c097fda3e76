# Revoked tokens stayed in the catalog

**Found by** the developers, as a consequence of [the design](../decisions/token-revocation.md#why-the-log-is-not-compacted).

**Symptom.** 1,000 revoked tokens left 2,000 entries in the catalog, which every starting node read, and 9 bytes each in every node's memory.

**Cause.** A missing entry might be a revocation, and only a token's hash stopped a delayed repeat of its creation.

**Fix.** From cluster version 5, one record of the catalog, the checkpoint, has the bit set of the tokens that were revoked up to an entry. The transaction that extends it deletes their entries.
Any node does that, from the catalog's own entries, once they are 10 minutes old and not among the last 256. The same tokens leave 257 keys.

| Hazard | Rule |
| --- | --- |
| A node has the creation, and missed the revocation | It passes a gap only after it has applied a checkpoint that covers it. That holds for pages and checkpoints of any mix of replicas |
| A delayed append finds its key absent again, so a revocation lands where no node reads it | An append is a transaction that requires the checkpoint's version |
| A delayed repeat of a creation restores the token | A creation names the log's length before its first attempt, and is refused once the checkpoint has passed that |

**Options that lost,** all on paper.

- A checkpoint in the log makes a reader buffer pages until it arrives.
- A key for each revoked hash needs nothing from clients, but the catalog still grows.
- The session's timestamp is no bound for a released client, whose token requests may have none. Nor is a connection's age, since a paused node reads an old request from a live one.

**Tests.** `TestRevokedTokensLeaveTheCatalog` now runs at cluster version 5, and creates tokens as the clients do. Each rule is a safeguard: `token-checkpoint`, `late-token-append` and `late-token-creation`.
`TestTableAgreesWithTheLogAfterPagesOfAnyReplicas` mixes six states of the catalog. The tests of `test/security` passed once on a build that extends the checkpoint every second.

**Cost.** A creation reads the log once more, which is a round trip for the Go client. A repeat of the revocation of a deleted token returns only its ID.

**Left.** Two bits of each token remain. A creation that names no length, as those of earlier releases, stays with its 8 bytes in memory: nothing else tells its repeat from a new token.

## Tokens of deleted tenants

At 50 re-creations an hour with two tokens each, these were the growth: 876,000 tokens and 256 MB on each node a year, which nobody revokes.
The same task now revokes a token whose tenant has no hold, and did not exist at the safe point or the oldest snapshot of the cluster. The tenant's name must also be free, or another ID's.
A node stops when anyone else appends to the log, so it delays no operator. Revoking at the deletion would end the exports that still read the tenant.

`TestTokenOfADeletedTenantIsRevokedOnceNothingIsReadable` has eight cases. On three real nodes with an interval of one second, a deleted and a re-created tenant lost their old tokens, and one with a snapshot did after its release.
Each node scans the tenants' index every 10 to 20 minutes. An old snapshot of the cluster delays all of these revocations.

**Two gaps,** found by an independent model. `token revoke` confirmed any ID with the sequence number of a deleted token, so a mistyped ID left a leaked token valid. Such an ID is now refused, the right one too: `TestDelayedCreationRestoresNoDeletedToken`.
And one old snapshot of the cluster stopped the revocation for all later tenants. The tenants at each such snapshot are now listed separately: a case of `TestTokenOfADeletedTenantIsRevokedOnceNothingIsReadable`.
