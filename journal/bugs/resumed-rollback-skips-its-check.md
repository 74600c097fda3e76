# A resumed rollback skipped its check for a simultaneous one

Found by an independent model. Two rollbacks of a tenant started together, and the controller was killed between the job's hold and its second fence. Both succeeded, and the tenant had keys of both backups.

**Cause.** The job kept its first fence only in memory. The next controller found the hold, skipped that step, and compared the other rollback's fence with no bound.

**Fix.** The first fence is part of the progress, which is saved before the fence is sent.

**Test.** `TestResumedRollbackYieldsToOneThatStartedAtTheSameTime`.
