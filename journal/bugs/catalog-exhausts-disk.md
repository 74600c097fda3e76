# Creations of tenants filled the last free space, and the node exited

**Found by** reading, and then shown on a real process.

**Symptom.** A sole node had 6 MiB free on a volume of 128 MiB. It accepted 7,227 creations of tenants in 6 s, and exited with `no space left on device`.

**Cause.** The catalog's entries had no floor on any replica, since the deletion of a tenant may be the only way to free a disk. Clients can add records without a limit, though.

**Fix.** While the catalog's majority has no space for deletes, it refuses new tenants, reservations, tokens, restores, changes of limits and the snapshots of tenants' tokens with `disk_full`. The repeat of a successful request still gets its result.

**Two parts were undone,** after an independent model had tested them. A follower that the majority did not need stopped every entry at the last floor. The cluster's own records then left it behind within seconds, and one more failure stopped the catalog in 7 of 7 runs.
And the refusal of all snapshots failed `tenant usage`, `export` and `backup`, which an operator needs just then.

**Options, rejected on paper.** The leader cannot refuse whole entries, because one transaction of the catalog has the changes of many requests. Refusing additions beside any full voter would let one disk stop them.
The floor of puts would refuse the snapshot of an export on every full cluster.

**Tests.** `TestCatalogRefusesAdditionsWithoutSpaceForDeletes`, `TestFullCatalogRefusesOnlyTheSnapshotsOfTenantsTokens`, `TestEntryWithoutDataKeepsAFullFollowerCurrent`. The same node now refused 29,578 creations in 100 s, and kept running.

**Cost.** Below the floor of deletes, an export with a tenant's token cannot create its snapshot. The cluster's own records, an operator's snapshots, the changes of the balancing and those that can free space have no floor. Nor has a follower beside a majority with space, which can therefore still exit.

**Changes of a retention.** An independent model used a node's last 8 MiB with 1,677 of them. Most of that was [the log](idle-log-exhausts-disk.md), which now shrinks. The catalog also refuses those that do not lower a retention, since only the others can free space.
A lower floor for all of them would refuse the one that an operator needs. The tests are `TestFullCatalogRefusesRepeatedChangesOfARetention` and `TestFullCatalogOnlyLowersARetention`.

**Open.** Each change without a floor still stores about 150 bytes. With 8 MiB free at first, a sole node took 54,522 snapshots by an operator, and a full follower 124,888 changes of a retention. Both kept running, and then revoked a token, lowered the retention and deleted a tenant.
By extrapolation, about 400,000 use up both ballasts. A last floor was not built: on the leader it protects no follower without a new field of the heartbeat, and on a follower it failed as above. `TestFullCatalogRefusesRepeatedSnapshotsOfAnOperator` is expected to fail.
