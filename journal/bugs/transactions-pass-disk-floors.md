# Transactions across shards filled a follower until it exited

**Found by** an independent model, on real processes.

**Symptom.** A follower on a volume of 256 MiB took all entries of such transactions, and exited with `no space left on device`.

**Cause.** The follower classified an entry by its mutations, and took one without any below all floors. Locks are in another field. Their resolution stores the values once more, from an entry of a few bytes.

**Fix.** An entry counts as a put unless all its fields and kinds are known to store less. Each replica reserves the size of its applied locks until their resolution, which no replica can refuse.
The writes in flight that a majority needs now stop at the last floor. Only entries of the catalog, and those without a tenant's data, have none, because the deletion of a tenant may be the only way to free the disk.

**Tests.** `TestEntryHasTheFloorOfItsLargestWrite`, `TestLocksReserveTheSpaceOfTheirResolution`, `TestNeededPutInFlightHasAFloor`.

**Cost.** A shard whose majority needs a node below the last floor commits nothing until that node has space. Before, the node exited.
