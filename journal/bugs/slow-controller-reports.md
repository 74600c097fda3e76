# Cleanup stopped under a very slow catalog leader

Found by a model that ran the fleet benchmark. [safe-point.md](../decisions/safe-point.md#a-slow-leader) has the earlier fixes, after which a starved leader still fell behind.

**Reproduction.** The controller's test cluster ran for 20 simulated minutes with a retention of 5 s and a fixed delay on each request. The table has the range of a node's lag, in five samples.

| Delay | Catalog requests only | Reports too |
| --- | --- | --- |
| 1.5 s | 13 s | 13 to 20 s |
| 2.9 s | 18 to 24 s | 27 to 37 s |
| 3.5 s | 21 to 30 s | No safe point arrived |
| 6 s | 35 to 49 s | No safe point arrived |

**Cause.** The safe point travels in the answer to a report, whose timeout never exceeded 3 s. The running time that answers more than 2 s apart lose only stretches the retention by a constant factor.
That is kept, because such a gap cannot be told from a pause.

**Fix.** After each eight consecutive failures, one report waits 10 s. Raising the timeout of all of them would slow a node's return after every outage of the catalog.

**Test.** `TestSafePointArrivesAlthoughEveryAnswerTakesSeconds`. The run with starved processes was not repeated.

**Cost.** After an outage of more than 20 s, a node can need 10 s instead of 3 s to reach a new controller.

## Answers that take over 10 s

With 11 s, no safe point arrived in ten minutes. There were three fixed timeouts.

| Timeout | Fix |
| --- | --- |
| 10 s for a report | After that expires, a copy waits up to a minute beside the later attempts. The node takes only the safe point from its response |
| 30 s for an advance of the safe point | It doubles with each expiry |
| 5 s for the controller's requests to the catalog's shard | It doubles with each expiry in one term, up to a minute |

A longer timeout for the report itself would have delayed the node's search for a new controller.

**Test.** `TestSafePointArrivesAlthoughEveryAnswerTakesOverTenSeconds`. Its fake network ignored a request's own timeout, which hid the third cause, and now enforces it.
The lag after ten minutes is 101 s, and 265 s with a delay of 25 s. This was not run on real processes.

**Cost.** During an outage of the catalog of over 30 s, a node has two reports in flight. For the rest of a term in which a request has timed out, the controller logs a failure later.
No attempt in the system lasts longer than a minute, so that remains the limit.
