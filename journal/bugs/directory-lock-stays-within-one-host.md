# Two backups through two mounts of one share deleted a complete backup

Found by an independent model, with two `bindfs` mounts that share the locks of regular files. One run exited with 0, and the other removed its files as those of an interrupted run.

**Cause.** The lock was an `flock` of the directory, which a shared file system keeps within one host. `export-all` and `export-changes` had the same lock.

**Fix.** The lock is on the regular file `.lock`, opened for writing, which NFS needs. The file stays: after a removal, a run that had just opened it would lock another file than the next run.

**Test.** `TestLockReachesAnotherMount`. NFS itself was not run.

**Cost.** Each directory has one more file. A share that is mounted without locks still excludes nothing.
