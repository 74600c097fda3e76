# A first full backup that kept failing raised no alert

Found by an independent model, also in `4d6a9338`, with a store that refused objects above 1 MiB. The state stayed `starting`, nothing was restorable, and `backup_lagging` was 0.

**Cause.** Before the first window, each round of changes counted as progress.

**Fix.** They no longer count once the full backup has failed for a minute.

**Test.** `TestFailingFirstFullBackupMakesTheBackupLag`.
