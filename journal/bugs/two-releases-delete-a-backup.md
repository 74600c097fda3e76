# Backups by two releases deleted each other's files

Found by an independent model, in 3 of 3 runs. The program was replaced during a long `backup DIR`, and the next run began. One exited with 0, and the other removed its files.

**Cause.** The [fix for shared file systems](directory-lock-stays-within-one-host.md) moved the lock from the directory to a file. Its author noted that the releases no longer excluded each other, as a cost. It was a loss.

**Fix.** A run locks both.

**Test.** `TestLockExcludesThePreviousRelease`.
