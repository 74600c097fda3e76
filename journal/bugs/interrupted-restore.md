# An interrupted restore left a cluster that had to be wiped

A documented limit, listed by a model that reviewed the project's records.

**Cause.** A restore writes under the backup's tenant IDs, so a second run cannot fence the first. A paused or delayed write of the first could land
after a newer version from a later backup, or after a user's write. The catalog therefore admitted only one run.

**Fix.** A repeated command continues that run, if a hash of its backup chain matches the one in the catalog. Each write has an idempotency key that depends only on the chain and
the backup's number, and the run's start as its `first_attempt`. Any command's attempt is then a retry of the same write (T11): a duplicate or, once
the watermark has passed the start, a refusal. The safe point waits at the start until the run is complete. The settings now precede the last step, so a repeat covers them too.

`export-all` used to fail during an incomplete restore with the advice to resume it, which could never succeed. It now names the restore, and keeps no snapshot.

**Rejected, by reasoning.** New tenant IDs would break the promise that IDs are kept. Idempotency keys alone expire: an old backup's write would be applied again after
its record was swept, while the newer backup's write still counted as a duplicate.

**Tests.** `TestInterruptedRestoreCanBeRepeated` and `TestRestoreIsRepeatedAndResumedAfterTheRetention` pause one command, complete the restore with another, write as a user, and resume the first.
They replace a simulator test that expected the catalog to admit a second run ID beside the first, which would have permitted a mixture.

**Cost.** Each restored key needs a lookup and a retry record, and no garbage is collected until the restore is complete.
For 268,570 records of about 100 bytes, a single node used twice the CPU time: 7.4 s against 3.7 s, in two runs each on a loaded machine.
