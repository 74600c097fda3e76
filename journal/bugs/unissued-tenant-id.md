# An `admin` token could write to a tenant ID that had not been issued

**Found by** an independent model that read the guards of a secured cluster.

**Symptom.** A put to the ID after the newest tenant's succeeded, and the next tenant had that key from its creation. `Client.OpenTenant` with an invented ID was enough.

**Cause.** A shard knows only the fences of deleted tenants. The guard of the Go client's stream let `admin` write to every ID but the catalog's.

**Fix.** Each node caches the catalog's `last_tenant_id`. An `admin` token's write above it waits for a quorum read of the catalog's root, and gets `tenant_not_found` if it is still above.
Both kinds of restore raise `last_tenant_id` before they write, so they pass. If the leader has not answered within 500 ms, any replica's root can admit the write, but cannot refuse it for good: it then gets `unavailable`.

**Tests.** `TestAdminCannotWriteToAnUnissuedTenantID` fails without the fix. `internal/auth/issued_tenants_test.go` covers a concurrent creation, an outage and a revocation.

**Cost.** One catalog read for an `admin` token's first write to a newer tenant on each node. Without the catalog's majority that write takes up to a second, and without any of its replicas it fails, as it does over HTTP.

**Another key group rule.** An ID with an issued sequence number and another rule passed that check. No tenant ever gets such an ID, so no deletion freed its data.
The catalog already keeps a permanent record of each ID with a rule, for rebuilds. A lookup now also scans the new records, and the guard compares the whole ID.
That costs one more catalog read in a lookup, and a map entry for each such ID on the nodes that an `admin` token writes through.
`TestAdminCannotWriteToATenantIDWithAnotherGroupRule` fails without it.

**Left.** A cluster's restore records the rules only after its writes, and a replica other than the leader may lack a record. In both cases the new sequence numbers pass with any rule,
and the node asks the leader again every second. Refusing them would fail the restores of released CLIs, and valid writes during an outage of the catalog.
`TestGroupRulesAreCheckedAfterARestore` and `TestAdminTokenRestoresATenantWithAGroupRule` cover the restore.

A node certificate and the callers of an unsecured node are not checked. They may also write the catalog.
