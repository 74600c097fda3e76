# A revoked token's control reads in progress were answered

Found by an independent model that tested the clients on a secured cluster.

**Symptom.** A `read-all` token listed the tenants at a timestamp 5 seconds ahead. The list had a tenant that was created after every node had confirmed the token's revocation.

**Cause.** Only reads of keys were authorized again when they returned.

**Fix.** The Go client's stream and the node's router use `router.IsReadOnly`, which covers control reads, checksums, surveys and scans of the applied catalog. It also covers `get_tenant_rate`, which the router had classified as a write.

**Unchanged.** A control write that has reached the catalog's leader can still be applied, as any write on its shard can. The tester saw a tenant's deletion, with a session timestamp 5 seconds ahead, applied 3 seconds after the confirmation.

**Test.** `TestRevocationRefusesControlReadsInProgress`.

**Cost.** A token's control request is decoded once more.
