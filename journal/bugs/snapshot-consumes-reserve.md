# Raft snapshots filled the disk of a node that was catching up

**Found** by an independent model that tested storage.

**Symptom.** A node that returned with its volume 60% used ran out of space, exited, and never caught up.

**Cause.** Up to 16 transfers each staged a second copy of a shard. The free space was checked only when one began.

**Fix.** It is checked after each chunk. Only one transfer, for a voter, may enter the reserve, and it stops at half of that.
One that enlarges its shard stops at a quarter, so that those that free space still fit afterwards.
Without room for four copies of the shard, the import is differential: it omits each version whose key and value are stored already, and stages deletions for the stored ones that the snapshot lacks.
Every commit and ingestion marks the imports whose span it changes. The worker closes the replica, checks that mark and only then claims the span, so the result equals the snapshot.

**Failed attempt.** The first version staged point deletions. With every import made differential, 9 of about 290 simulated runs then missed keys in scans, which take a point tombstone for a swept version.
It now stages only range deletions, also over the tombstones of earlier sweeps.

**Rejected.** Dropping the old copy first needs less code, but a voter would then lack entries that it has acknowledged. A size in the header would not help a shard that cannot fit twice.

**Tests.** `TestCatchUpFitsOnADiskThatIsTwoThirdsFull`, `TestDifferentialImportEqualsItsSource`, `TestDifferentialImportStagesNoStoredVersion`, `TestDifferentialImportFailsAfterAChangeOfItsBase`, `TestSnapshotThatDoesNotFitLeavesHalfOfTheReserve`.

**Cost.** A differential import reads the stored copy, and leaves a range deletion for each run of removed versions until a compaction. The protocol is unchanged, so the whole shard is still sent.

**Limit.** A shard whose difference exceeds the free space stays behind, with a warning. The first version also [copied values that were stored in another form](catch-up-enters-reserve.md).
