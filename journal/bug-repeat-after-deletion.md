# A repeat of an applied write was "not applied" after its tenant's deletion

Found twice, by independent models that tested the clients and recorded histories.

**Symptom.** A put with `tenant_id` and an idempotency key was applied, and the tenant deleted. A repeat got the first result from some nodes, and `tenant_not_found` from the others
and from the CLI. A read below `deleted_at` showed the write.

**Cause.** A node sent a pinned write to its shard only while its name cache had that ID. Otherwise it returned the catalog's refusal, although the shard held the retry record.
`write-batch`, `write-atomic` and the CLI each had a lookup of their own before that.

**Fix.** `findEarlierResult` reads the key under the pinned ID, and sends the write if the read meets a fence. A fence is permanent, so the shard can only return the record or `tenant_not_found`.
Without a fence the ID is unused or has another name, and nothing is sent. The CLI no longer resolves the name first if it has `--tenant-id` and `--idempotency-key`, which needed `Client.OpenTenantID`.

A request flag for "return the record only" was rejected: a node of the previous release would ignore it and apply the write.

**Test.** `TestRecreatedTenants` in `test/conformance` repeats each kind of write through every node and interface, and tries IDs that never had the name.

**Cost.** One more read for a write with an idempotency key to an ID that does not have the name.

**Without `tenant_id`** the key's scope is the tenant that has the name now. After a re-creation, a repeat and a first write of the new tenant are the same bytes, so no node can tell them apart.
Returning the predecessor's result would acknowledge writes that the new tenant never got: see [cached names](cached-names.md).
