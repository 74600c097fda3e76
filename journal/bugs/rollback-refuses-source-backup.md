# `--in-place` refused the backup that the cluster had been restored from

**Found** by an independent model, after a restore that preceded `cluster upgrade` to version 4.

**Cause.** The catalog stores the source's cluster ID only from version 4 on.

**Fix.** Version 3 stored a hash of the restored backup. A rollback also accepts a directory in which any backup has that hash, by the formula of either release.

**Test.** `TestRollbackAcceptsTheBackupOfARestoreBeforeVersion4`.

**Left.** Such a cluster has no evidence for another directory or a URL of its source, and still refuses those. `--as` works.
