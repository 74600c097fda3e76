# A lagging follower's history differed from the leader's

**Found by** an independent model that checked recorded histories. At an exact snapshot the leader listed one version, and a follower with a stalled disk three.

**Cause.** A history ends at the answering replica's watermark. A follower knew only that its leader would not refuse the read, and not where the leader's history ends.

**Fix.** A follower reads the page at its own watermark and at the highest one that the catalog permits. It answers if the two are equal, and otherwise redirects.
A leader without a lease answers a history only after a log entry.

**Test.** `TestLaggingFollowerAnswersNoLongerHistoryThanItsLeader` fails without the fix.

**Cost.** A follower reads such a page twice. A history that reaches below the safe point may need the leader.
