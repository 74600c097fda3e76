# One stalled upload deferred its tenant's fast batches for minutes

**Found by** an independent model that tested the fix for [slow batches](slow-uploads-abort-each-other.md).

**Symptom.** At `--memory 256MiB`, one tenant uploaded batches of 8 MB in 50 s each. Another's batch stalled once for 6 s. Its fast batches, every 15 to 35 s, then got 429 for up to 253 s, the end of the run.

**Cause.** Each deferral made the tenant count as slow for two more minutes. Only an admitted fast batch ended that, and the tenant seldom waited just when a slow upload ended.

**Fix.** A tenant counts as slow for one minute after a slow batch. A deferral extends that only to 2 s after the timeout of its wait.
Slow clients that retry at once therefore still do not abort each other, and are waiting when the exempt upload ends.

With the two worst seeds, only the batch at 28 or 35 s was refused.
Two clients that repeat uploads of 8 s for 45 s completed 5 batches in one tenant and 7 in two, against 5 and 6 before this change, in one run each.

**Tests.** `TestTenantIsDeferredForOneMinuteAfterItsSlowBatch` fails without the fix.

**Cost.** A slow tenant that pauses for over 2 s between retries can abort another's slow batch once a minute.

**Limits.** Fast batches can still be refused in the minute after the stall.
Marked: `TestFastBatchIsAdmittedAfterAStalledUploadOfItsTenant`, which holds without the stall.
