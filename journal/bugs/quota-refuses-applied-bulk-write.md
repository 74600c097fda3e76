# The stored quota refused the retry of an applied bulk write

**Found by** an independent model that read the code. A simulation confirmed it.

**Symptom.** A bulk write was applied, and its response was lost. The retry got `limit_exceeded`, which the router reported as `outcome_unknown`. That happened to puts once the tenant was full, and to deletes at twice the quota, because their keys were then absent.

**Cause.** A shard checks the quota after it looks for a duplicate, but a bulk write has one result for each step, and looked for those only after the quota.

**Fix.** A bulk write that the quota would refuse is answered for its leading steps that are applied already, or whose condition fails. Its sender then sends the rest, which is judged alone.

**Test.** `TestStoredQuotaRefusesNoRetryOfAnAppliedBulkWrite`.

**Cost.** A refused bulk write reads its first key.
