# Beside another tenant's outage, a deleted tenant was restored without its last writes

Found by an independent model. While a shard of another tenant had no majority, a tenant was written and deleted. `restore URL --tenant` succeeded with its state from the outage's beginning.

**Cause.** `VisitGenerations` planned each generation only up to the window of all keys, so the search for the tenant's last moment did not see the deletion.

**Fix.** It reads the newest generation, and one before a gap, to the end of its chain. The last moment is limited only by the windows of the catalog and of that tenant.

**Test.** `TestLastTimestampOfADeletedTenantFollowsItsOwnWindow`.

**Cost.** The search also reads the partial manifests.
