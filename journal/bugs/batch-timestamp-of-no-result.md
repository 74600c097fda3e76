# A `write-batch` had a timestamp that no result revealed

**Found by** an independent model that checked a record of requests under faults: 3 responses in 210,000 writes. A second run had 1 in 211,000. It was never released.

**Symptom.** A batch whose three results were all `overloaded` had a timestamp, where the manual promises `"0"`. The cluster had issued that timestamp, so no session was harmed.

**Cause.** The batch named the ID of a deleted tenant, and its writes had idempotency keys. The session observed the catalog read that showed the absence, and the search for
earlier results was then refused. Since [refusals carry timestamps](refusal-without-timestamp.md), any failed result raised the batch's timestamp to the session's.

**Fix.** Each result has the timestamp that its own response reveals. Only `tenant_not_found` adds the catalog read.

**Test.** `TestBatchTimestampIsOneThatAResultReveals`.
