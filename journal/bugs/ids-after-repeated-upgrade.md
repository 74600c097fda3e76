# A rollback to disks from before an upgrade issued IDs again

**Found** by an independent model in the [trial of cluster version 4](../reviews/trial-of-cluster-version-4.md).

**Symptom.** After `cluster upgrade`, a rollback to earlier disks and a second upgrade, a new tenant and a new snapshot got the IDs of undone ones.

**Cause.** The ID floor rose only when a restarted controller took over at cluster version 4. Both restarts had happened at version 3.

**Fix.** The transaction that activates a version raises the floor too. Every ID of version 4 in a cluster that has restarted is then above a floor from after that restart.
Before the second upgrade the cluster issues consecutive IDs, which are below all of those.

**Limit.** A rollback can still repeat an ID that was issued at version 3, until `cluster upgrade`.

**Test.** `TestRepeatedUpgradeIssuesOtherIDs`.
