# A full tenant could write after a split, a merge or a restart

**Found by** the developers, in the simulator.

**Symptom.** A tenant above its quota of stored bytes had its puts accepted for about 2 s after each of these.

**Cause.** A missing measurement counted as zero. The controller dropped a shard's sizes when its span changed, a new controller had none, and a restarted node knew no full tenant.

**Fix.** Only a measurement, or a higher quota, ends a refusal.

- The dropped sizes count until the successors have reported theirs. Each first report is subtracted, so no key counts twice.
- From cluster version 5, a controller lists the tenants that it has not measured in all of their shards yet, and a node keeps its own verdict on those.
- A node saves the full tenants in the file `full-tenants` when they change, and refuses them from its start.

Holding the last complete sum was rejected on paper: one unmeasured shard would hide the deletes in all others. A record in the catalog would leave the time until a node's first report.

**Tests.** `TestFullTenantIsRefusedAfterASplit`, `TestFullTenantIsRefusedAfterAMerge` and `TestFullTenantIsRefusedAfterARestartOfAllNodes` fail without the fix.

**Cost.** Requests do no more work. A change of the list costs each node one small synced file. A node that was down while a tenant was freed refuses it until a controller that has measured it answers.
If a shard of a full tenant is unavailable from the start of a controller's term, deletes in its other shards do not free it.
