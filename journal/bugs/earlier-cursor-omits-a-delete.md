# An earlier cursor omitted a delete

**Found** by an independent model in the [trial of cluster version 4](../reviews/trial-of-cluster-version-4.md).

**Symptom.** A power loss put the previous cursor back into `--cursor-file`. A key that the consumer had received was then deleted, and no later scan reported that.

**Cause.** The command did not sync the directory, on the assumption that an earlier cursor only repeats changes. But a scan returned net changes, which omit a key that is absent at both timestamps.
Any consumer that crashes between applying a scan and saving its cursor had the same gap, so the sync alone would have fixed only one trigger.

**Fix.** A scan with a cursor reports every key whose last write since then is a delete. Applying it to any state between its two timestamps gives the state at its end. The command also syncs the directory.

| Option | Verdict |
| --- | --- |
| Report these deletes in every scan of changes | Exports and backups rely on exact snapshots, under which cleanup removes such tombstones, so their content would depend on the sweep. They keep net changes |
| Let a hold keep every later tombstone | An exact snapshot would no longer bound the garbage of a queue |
| Report them for cursors, and refuse a cursor below the watermark even under an exact snapshot | Chosen. A slow consumer takes an ordinary snapshot |

**Limits.** A node of cluster version 3 ignores the request's flag, so cursors are for use after the upgrade. The checksum proves only the state at the cursor, so it does not detect a rollback of changes that the consumer applied without saving their cursor.

The simulator's checker at once reported such tombstones as written by nobody (`TestRebuildSeeds` 33). They were those of its own probes, which it does not record, so it now omits their keys from a cursor's pages.

**Test.** `TestEarlierCursorReportsAKeyThatWasPutAndDeleted`. No Go test covers the sync, on which no result depends any longer.
