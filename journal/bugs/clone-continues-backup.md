# A clone wrote into the original's backup

**Found** by an independent model, which started a copy of the disks where it reached the store but not the original nodes. About half of 20 restores returned the clone's data, and the status had no error.

**Cause.** Ownership was the cluster ID, which a clone shares. Each took the other's manifest for a rollback of its own disks, and began a new window.

**Fix.** The catalog records the timestamp of each round before its manifest is written. A cluster continues only a manifest with such a timestamp, or the one that `backup start` has found. Otherwise the backup lags, and its status says why.

**Rejected.** Stopping after `history_changed` misses a clone that starts late and gets `below_watermark`, and stops after a rebuild. An ID for each controller is shared with a clone of running disks.
Any manifest beyond the recorded progress may also be a crashed controller's own.

**Test.** `TestRolledBackClusterStartsANewWindow`, since a rolled-back cluster is a clone of its earlier state.

**Cost.** It needs cluster version 5. After a rollback of all disks, or a rebuild of the catalog that loses a round, the backup needs `backup start`.
If the clone writes the first manifest after the copy, it keeps the backup and the original stops: nothing tells them apart.
