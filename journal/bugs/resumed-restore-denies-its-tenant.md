# A resumed restore denied the tenant that it had created

Found by `TestRestoreSeeds`, whose seed 8 reached it after an unrelated change of the schedule.

**Symptom.** The controller changed while a restore of one tenant was publishing it. The job failed with `tenant_not_found` and "No tenant was created", but the tenant existed with all its data.

**Cause.** The new controller found the name free. The deposed one's publication then committed, so the new one's was refused. It checked for that only after an unknown outcome of its own.

**Fix.** A job that resumes in that phase treats its predecessor's request as one with an unknown outcome. It succeeds if the tenant exists with its ID, and no failure of it claims that none was created.

**Test.** `TestResumedRestoreDeniesNoPublicationByItsPredecessor`. The seed passes unchanged.
