# A full follower that could not be removed stayed full

**Found by** an independent model, as find 2 of a [trial](../reviews/trial-of-full-and-slow-disks.md). It was a regression against `b6f5f55`.

**Cause.** The deletes that would free a full follower come after puts that do not fit. The [allocator](../decisions/disk-space-allocator.md) replaced the snapshot in place of such a backlog by the replica's removal,
which needs cluster version 4 and a majority without that replica.

**Fix.** After 15 s without progress, a replica that cannot be removed asks for a snapshot, with the message that every build knows. A refused append no longer delays the shard's snapshots.

**Measured.** A cluster of `b6f5f55` was restarted with this build. One node had a volume of 512 MiB, missed 571 MiB of puts, and returned, so that puts got `disk_full`.
After the tenant's deletion, puts succeeded and over 400 MiB were free within 40, 40 and 46 s. In the trial, three of six such runs had not recovered after 100 s.

**Tests.** `TestFullFollowerRequestsASnapshotOrItsRemoval` and `TestNeededFollowerTakesASnapshotInPlaceOfABacklogThatDoesNotFit`.
