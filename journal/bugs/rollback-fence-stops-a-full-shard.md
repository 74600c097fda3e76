# A rollback's fence stopped a shard on a full disk

Found by reading, and shown in the simulator. No release has it.

**Symptom.** With a sixteenth of the reserve free on every node, the first entry of an in-place rollback never committed. No later entry of its shard can commit then, not even a tenant's deletion.

**Cause.** A follower gives an unknown field of an entry the floor of a put, and the list of known fields lacked the fence. The leader proposes it without a check of space.

**Fix.** It has the floor of the other fences. A shard keeps at most two for each tenant.

**Tests.** `TestRollbackFenceStopsNoShardOnAFullDisk` and `TestEntryHasTheFloorOfItsLargestWrite`.
