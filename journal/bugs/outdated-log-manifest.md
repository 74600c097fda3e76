# An older manifest made the Raft log delete its newest segments

**Found** by an independent model that tested storage.

**Symptom.** After a reboot with an older `log/MANIFEST`, a cluster of one node started and had lost acknowledged writes. Without a reboot it refused to start, but only after deleting an intact segment.

**Cause.** The log took every segment beyond its manifest for a recycled file, and deleted it.

**Fix.** The manifest lists a segment before its first write. So a start refuses a later file whose first sector has a sequence number that the log has not reached.

**Test.** `TestOutdatedManifestIsRefusedAndDeletesNothing`.

**Cost.** A start reads one sector of each recycled file.

**Not covered.** An older `log/` as a whole, or zeros in place of the writes since the last segment switch, is a valid earlier log.
Boot memory and peers detect that. After a reboot, a cluster of one or two nodes has neither, which is [outside the promise](../../docs/guarantees.md#restarts-and-old-disks).
A record of each sync would double the syncs, and a disk that loses synced writes could lose that too.
