# Some restores dropped unexpired keys, and others wrote expired ones

**Found** by independent models. While timestamps were an hour ahead, a rollback deleted a key that had 30 minutes left, and a tenant's restore omitted it.
`restore DIR --tenant` served 97,000 of 100,000 expired keys for up to 20 s, and so would an import. A repeated restore served 180,000 keys that had expired since its first attempt.

**Cause.** The loader compared expiries with the restore's `first_attempt`. That is a timestamp and no wall clock, it was 0 for one kind of restore, and it stood still in a resumed one.

**Fix.** A timestamp read can return the time up to which the shard's own rule (E2) calls an expiry due. Each task asks for it at its first expiry, and an import with each request, which turns an expired put into a delete.
Two attempts of a task can now differ in a key, so all of a restore's writes keep later writes.

**Rejected.** If the shard dropped expired puts itself, they would still cross the network, and a rollback would write a tombstone for each.

**Tests.** `TestEveryRestoreJudgesExpiriesByTheWallClocks`, `TestCopiesKeepAbsoluteExpiriesUnlessTheyClearThem`.

**Cost.** One read for each task. A key that expires after its task began is written, and then expires as any other.

**Regression.** A leader of the previous release reports no such time, so a rollback during an upgrade served 46,000 expired keys for up to 10 s, as an independent model found. The restore then takes the lower of the shard's timestamp and its own wall clock: `TestPassedTimeBesideALeaderOfThePreviousRelease`.
