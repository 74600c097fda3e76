# A `monitor` token received tenants' keys

Found by an independent model that tested the guards of a secured cluster.

**Symptom.** After a split inside a tenant, the directory that every Go client fetches gave a `monitor` token the split key. So did the route in a redirect.

**Cause.** Responses were filtered only for a token that has a tenant.

**Fix.** They are filtered for every token that cannot read all tenants. A `monitor` token gets the catalog's route and the nodes' addresses and zones.

**Test.** `TestOnlyReadersOfATenantReceiveItsKeys`.

**Cost.** None: the role can send no request to a data shard.
