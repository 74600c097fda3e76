# Two overlapping rollbacks both succeeded, and left a mixture

**Found** by an independent model. Of two `restore DIR --in-place` commands, the later exited with 0 and left 300,000 of 400,000 keys at the other's backup.

**Cause.** Nothing excluded a second rollback from a directory, and each took the other's writes for a client's.

**Fix.** The [fence](../decisions/rollback-fence.md) of the later one ends the earlier, which fails. A rollback fences again at its start, and gives up before it writes if another has fenced in between.

**Tests.** `TestLaterRollbackEndsARunningOne`, `TestRollbackYieldsToOneThatStartsAtTheSameTime`.

**Cost.** One more log entry in each shard. Two rollbacks that start together may both fail.

**Later.** [A fence names its rollback](rollbacks-with-one-start-mix.md), which tells two with the same start apart.
