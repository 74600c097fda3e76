# A change of the logging was reported as not applied

**Found** by reading, in a [review of the manual](../reviews/manual-contradictions-of-cluster-version-4.md).

**Symptom.** `cluster logging` got `unavailable` if a node did not answer, although that node might have applied the change. Only `outcome_unknown` may mean that.

**Cause.** The router treated every diagnosis as a read. If no node answered, the asked node also returned whichever error came last.

**Fix.** The router treats the change as an idempotent one, and an unknown outcome takes precedence over the other nodes' errors.

**Tests.** `TestChangeOfTheLoggingWithoutAResponseHasAnUnknownOutcome` and `TestRefusalOfOneNodeHidesNoUnknownOutcome`.

**Cost.** None.
