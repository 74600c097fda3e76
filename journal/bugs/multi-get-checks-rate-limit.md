# A multi-get's key checks escaped the rate limit

**Cause.** A check is a timestamp read with up to 1,000 keys, and timestamp reads were exempt, because they may belong to a snapshot of the whole cluster.

**Fix.** A timestamp read with keys counts once, as a scan's page does. Counting each key would have halved the multi-gets that an existing limit admits.
The client repeats a refused check as it repeats a refused key, since the call's own gets may have used up the limit.

**Tests.** `TestRateLimitCountsTheKeyChecksOfAMultiGet` and `TestMultiGetRepeatsKeyChecksThatTheRateLimitRefuses`.
