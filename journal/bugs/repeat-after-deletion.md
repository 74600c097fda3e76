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

## Without `tenant_id`, no fix is possible

This conclusion was wrong: the ambiguous request [is now refused](../decisions/idempotency-keys-by-name.md).

The key's scope is then the tenant that has the name now. Take a put by name with idempotency key K, the tenant's deletion, its re-creation, and the same put again. Two callers send exactly these bytes:

- A retries a put whose response it lost. It expects that the new tenant stays empty: `TestRepeatByNameDoesNotWriteToARecreatedTenant`, which is expected to fail.
- B runs an onboarding test for the second time, with keys derived from its data. It expects the write in the new tenant, as `457dfda` documents: `TestRepeatedWriteByNameReachesTheSuccessor`.

The cluster's state and input are equal in both cases, whatever it stores, so it gives both one answer. The two tests assert opposite results of these requests.

| Answer | For A | For B |
| --- | --- | --- |
| Apply it to the new tenant (kept) | The new tenant has a write that was meant for the old one | Correct |
| Return the first result | Correct | An acknowledged write is lost. That was [a bug of `11d02b0`](../decisions/cached-names.md) |
| Refuse it | The new tenant stays empty, but A does not get its first result | Valid writes are refused for a retention period after each re-creation |

Both alternatives were tried in the shard, for a node whose name cache still has the old tenant. The checker rejected the first with "a put by name got its result from a tenant that no longer had the name",
and the second with "two calls with one idempotency key got different results". Neither made A's test pass, because its node already knows the new tenant.
That would need a search of every predecessor within the retention period, dozens for each hour, before each write with an idempotency key.
The new tenant's writes would then depend on the catalog and on the old tenants' shards.

Only the caller can supply the missing information, and `tenant_id` does. The Go client's handles and tenants' tokens always address an ID.
