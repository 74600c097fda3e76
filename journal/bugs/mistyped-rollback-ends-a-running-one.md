# A mistyped rollback from a URL ended a running rollback

Suspected by an independent model, and then shown in the simulator. A rollback with a wrong URL or `--at` failed with "Nothing was written", and the writes of a running rollback from a directory were refused from then on. That one failed with an error, and left its tenant partly rolled back.

**Cause.** The job fenced the tenant's earlier rollbacks before it opened the store, so that [its request returns after its start](rollback-deletes-concurrent-writes.md).

**Fix.** It first reads the newest manifest, which shows a missing backup, a wrong key, another cluster's backup, and a timestamp before the first window or after the last round.
Planning the whole restore first was only reasoned about: it reads up to a day of manifests, which can exceed the request's timeout.

**Test.** `TestRefusedRollbackDoesNotEndARunningOne`.

**Cost.** The request waits for a few reads of the store, [for at most 2 s](slow-store-delays-a-rollbacks-start.md).

**Left.** A refusal that needs the plan or the data still follows the fence: a timestamp between two windows, one at which the backup lacks that tenant ID, or a damaged object. So does every refusal if the store takes over 2 s.
