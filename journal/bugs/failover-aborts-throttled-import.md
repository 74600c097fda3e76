# A failover aborted a throttled import

Found by an independent model that tested export and backup. With a rate limit and a paused leader, the import ended with `outcome_unknown` within 4 s.

**Cause.** The router took `overloaded` as final although an earlier attempt was unresolved, which only the same request ID can resolve.

**Fix.** It retries such a write until its deadline. The first fix missed the refusals that the router's own backpressure makes, as another independent model found.

**Test.** `TestOutcomeOfEachSequenceOfAttempts` and `TestBackpressureDoesNotEndAnUnresolvedWrite`.

**Cost.** Under overload, an unresolved write stays for up to its timeout.
