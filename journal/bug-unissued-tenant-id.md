# An `admin` token could write to a tenant ID that had not been issued

**Found by** an independent model that read the guards of a secured cluster.

**Symptom.** A put to the ID after the newest tenant's succeeded, and the next tenant had that key from its creation. `Client.OpenTenant` with an invented ID was enough.

**Cause.** A shard knows only the fences of deleted tenants. The guard of the Go client's stream let `admin` write to every ID but the catalog's.

**Fix.** Each node caches the catalog's `last_tenant_id`. An `admin` token's write above it waits for a quorum read of the catalog's root, and gets `tenant_not_found` if it is still above.
Both kinds of restore raise `last_tenant_id` before they write, so they pass. If the leader has not answered within 500 ms, any replica's root can admit the write, but cannot refuse it for good: it then gets `unavailable`.

**Tests.** `TestAdminCannotWriteToAnUnissuedTenantID` fails without the fix. `internal/auth/issued_tenants_test.go` covers a concurrent creation, an outage and a revocation.

**Cost.** One catalog read for an `admin` token's first write to a newer tenant on each node. Without the catalog's majority that write takes up to a second, and without any of its replicas it fails, as it does over HTTP.

**Left.** An ID with an issued sequence number and another key group rule passes. No tenant ever gets that ID, so the data is only space that no deletion frees.
Refusing it needs the rule of every tenant on every node, and a cluster's restore records the rules only after its writes. `TestAdminCannotWriteToATenantIDWithAnotherGroupRule` is expected to fail.

A node certificate and the callers of an unsecured node are not checked. They may also write the catalog.
