# A backup to `user@host:/backups` was written locally

**Found** by an independent model in the [trial of cluster version 4](../reviews/trial-of-cluster-version-4.md).

**Cause.** The check for URLs required a scheme and a slash, so the syntax of scp and rclone passed as a relative directory.

**Fix.** As for scp, a colon before the first slash marks a remote location, and `./` selects the local directory. The colons of a time of day do not count, because scripts name backups by `date`. `--cursor-file -` is refused too.

**Test.** `TestURLOrDashIsRefusedAsADirectory`.
