# A slow store delayed a rollback's start beyond its request

Found by an independent model, as a regression of [the check before the start](mistyped-rollback-ends-a-running-one.md). While the store hung for 12 s, the request ended with `outcome_unknown` after 5 s. The rollback started 7 s later, and overwrote a put that had followed the response.

**Cause.** The check read the store with the retries of a whole job, which last for minutes.

**Fix.** The check gets 2 s. After that, the rollback starts, and the same checks follow with their retries.
Failing the job instead would also be safe, but a store that always takes over 2 s could then never serve a rollback.

**Test.** `TestRollbackStartsWithinItsRequestWhileTheStoreHangs`.

**Left.** An unavailable shard also delays the start beyond the request, which then fails with `outcome_unknown`. The manual says how to see the start.
