# One unavailable shard stopped the backup of all tenants

Found by an independent model. With two of six nodes down, a write to a healthy shard was not restorable after 30 flush intervals, and fell into a gap once the nodes had returned.

**Cause.** A round waited for every shard.

**Fix.** A round ends with a [partial manifest](../decisions/partial-manifests.md) that leaves such a shard at its old position. `restore --tenant` needs only the positions of the catalog and of that tenant.

**Test.** `TestUnavailableShardLeavesOtherTenantsRestorable`. The random simulation gives the history checker each tenant's state at its newest timestamp.

**Cost.** Meanwhile a manifest is written at the end of its flush interval, and not at its start. The whole cluster has no restorable timestamp in that time, as before.
