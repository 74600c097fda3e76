# `--verify-only` passed while half of the window was unrestorable

**Found** by an independent model, which deleted an object from before the newest full backup.

**Cause.** It verified what a restore of the newest timestamp needs: one generation, and no deleted tenant. A directory's check covered only the newest chain.

**Fix.** Without `--at` or `--number`, it reads every section of every complete generation, one generation at a time, or every file of the directory. An older generation that pruning overtakes is no error.

**Tests.** `TestVerificationCoversEveryGenerationAndDeletedTenants`, `TestVerificationOfADirectoryCoversItsEarlierFullBackups`.

**Cost.** With the defaults it reads three generations instead of one. With `--tenant` it covers one ID, the last that had the name unless `--tenant-id` selects another.
