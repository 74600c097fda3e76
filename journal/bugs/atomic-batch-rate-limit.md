# An atomic batch counted once toward a rate limit

Found by an independent model that tested the guards of a secured cluster.

**Symptom.** Under a limit of 100 operations a second, a tenant stored about 15,000 keys a second with batches of 1,000 keys.

**Cause.** The bucket took one token for each request, although the manual counts each key.

**Fix.** A batch takes one token for each item, and adds as many to the node's demand. It is admitted while the bucket has a token, and leaves a deficit.
Requiring all of its tokens would never admit a batch above one second's worth.

**Test.** `TestRateLimitCountsEachItemOfABatch`.

**Cost.** After a batch above the limit, the node refuses the tenant until the deficit is repaid: 10 s for 1,000 keys at a limit of 100.
The overshoot when load starts or reaches another node [remains](../decisions/rate-limits-and-monitoring.md#dividing-a-tenants-limit-among-nodes).
