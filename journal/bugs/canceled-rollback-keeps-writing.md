# A canceled rollback kept writing, during and after its undo

**Found** by an independent model. After a partition of 1 to 4 s of a task's node, the undo succeeded, and about 50,000 of 60,000 keys then had the canceled rollback's values. On a busy machine no fault was needed.

**Cause.** A task ended only by a best-effort message or after a lease of 5 s, and a request could be delayed for longer. The undo took the late writes for a client's, or had already found those keys correct.

**Fix.** A [rollback fence](../decisions/rollback-fence.md) in each of the tenant's shards. A rollback commits one before it starts, and another before it reports a failure or a cancellation.

**Tests.** `TestCanceledRollbackWritesNothingMore`, `TestRollbackEndsTheWritesOfAKilledOne`, `TestRollbackFenceOutlastsSplitsMergesAndRestarts`.

**Cost.** It needs cluster version 5. A cancellation waits up to 5 minutes for an unavailable shard, and then says that writes may still arrive. A new rollback ends a running one of the same tenant from a directory.
