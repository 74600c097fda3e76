# `import` could not load a valid export with a large key group

Found by an independent model that tested export and backup. The recovery of a deleted tenant stopped with `limit_exceeded` at every repeat. So did a `--since` export whose puts sort before its deletes.

**Cause.** The limit is sampled, so a source can exceed it, and only a restore was exempt.

**Fix.** `import --ignore-group-limit`, for admins, which the runbook uses. It is not the default, because only this limit bounds a shard. The error names it, and tells other roles to import the deletes first. The original script passes no flag, so it still shows the refusal.

**Test.** `TestImportLoadsAnOversizedGroup`.

**Cost.** None.
