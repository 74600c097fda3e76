# The timestamp of `tenant_deleted` was below acknowledged writes

Found by an independent model on real processes, without a fault. A watch covered one of a tenant's two shards, and in 5 to 11 of 40 deletions
the event's timestamp was up to 11 ms below writes to the other. With that shard unavailable, the event came before the deletion had committed.

The watch took the highest fence of its own shards, but each shard accepts writes until its own fence (N2).
Once all of its parts are fenced, it now polls the tenant's remaining shards for an empty interval at a fresh timestamp, which returns their fences.
It repeats that until each has one, and keeps sending resolved events and renewing its hold. The event has the highest fence. Afterwards: 0 of 40.

| Rejected by reasoning | Why |
| --- | --- |
| Read `deleted_at` from the catalog | A tenant's token cannot, and the watch would depend on the catalog |
| Wait until the shard's fence has `deleted_at` | It needs a new field of the poll's result, and the controller's announcement |
| Promise only the watched keys | A consumer takes the event for the tenant's end |

Costs: at a deletion, a watch of a part of a tenant sends up to two requests to each of the tenant's shards for each try, and its last event
waits until all of those shards serve. An HTTP or gRPC stream ends with `unavailable` while one does not. A watch of a whole tenant is unchanged.

Test: `TestDeletionEventIsAboveTheWritesOfUnwatchedShards`.
