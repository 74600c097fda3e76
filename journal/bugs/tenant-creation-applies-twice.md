# One `create_tenant` call created two tenants

Found by an independent model. A proxy delayed the first attempt of the Python or Node.js client until its retry had succeeded and the tenant was deleted. The name then had a tenant that no caller knew.

**Cause.** The clients repeated the creation, but the API took no idempotency key for it.

**Fix.** A tenant's creation and deletion take an idempotency key, and the creation falls under rule N5 of [late requests](../decisions/late-requests.md). After a lost response, both now return their first result. Before, a repeated deletion got `tenant_not_found`, and no caller learned `deleted_at`.

**Test.** `LateCreation` in the suite of both clients, and `TestRepeatedTenantDeletionReturnsTheFirstResult`.

**Cost.** A new client's first creation takes two round trips.
