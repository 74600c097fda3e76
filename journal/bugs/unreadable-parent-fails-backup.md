# An unreadable parent directory failed every backup

Found by an independent model that tested export and backup. With mode 0711 on the parent, `backup` and `export-all` failed at their last step.

**Cause.** Both opened the parent to sync it, also if they had not created the directory.

**Fix.** `LockDirectory` syncs the parent of each directory that it creates, at the start, and no other.
Another independent model found that a new directory in a parent of mode 0300 still failed. Such a parent cannot be synced, so the new directory is synced instead.

**Test.** `TestDirectoryNeedsNoReadableParent` and `TestDirectoryIsCreatedInAnUnreadableParent`, which root skips.

**Cost.** In an unreadable parent, the new entry's durability depends on the file system.
