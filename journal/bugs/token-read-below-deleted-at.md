# A tenant's token could not read just below `deleted_at` through the Go client

Found by an independent model that tested the clients.

**Symptom.** `get` and `export` at `deleted_at - 1`, the runbook's timestamp for a recovery, were `tenant_not_found`. HTTP answered them.

**Cause.** A shard's fence is below `deleted_at`. A client passes it by claiming that it has resolved the name at the read's timestamp, and the node dropped that claim from every tenant's token.

**Fix.** The node asks the catalog, and keeps the claim if it is true. Letting the shard compare with `deleted_at` was rejected, because it learns that only later.

**Test.** `TestTokenReadsItsTenantUntilDeletedAt` in `test/security`. `TestTokenReachesNeitherSuccessorNorPredecessor` still sends false claims.

**Cost.** One more catalog read for each such request.
