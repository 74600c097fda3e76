# A resumed restore undid the operator's settings

**Found by** an independent model that tested [repeated restores](interrupted-restore.md). It was never released.

**Symptom.** A restore was paused while it set rate limits. A repeat completed it, and the operator removed the limits. Once resumed, the first command put them back on 295 of 299 tenants.
It could have lowered the retention in the same way.

**Cause.** The command checked once that the restore was incomplete, and then changed each setting unconditionally.

**Fix.** Each change is marked `is_from_restore`, and the catalog skips it, within its transaction, unless a restore is incomplete. A cluster has at most one restore, so no run ID is needed.

**Tests.** `TestRestoredSettingAppliesOnlyUntilTheRestoreIsComplete` and `TestInterruptedRestoreCanBeRepeated` fail without the catalog's check.

**Cost.** One field in an internal request.

**Left.** A restore still overwrites a setting that is changed before it is complete. `restore --tenant` had [a similar bug](tenant-restore-overwrites-limit.md).
