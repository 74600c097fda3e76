# A Python or Node.js client stayed on a partitioned node

Found by an independent model on real processes. With twelve URLs listed by zone and one zone partitioned, 10 of 120 clients failed every call while eight of their URLs served.
The fix of [rate-limit-returns-client-to-silent-node.md](rate-limit-returns-client-to-silent-node.md) had caused it.

A partitioned node answers `unavailable` after almost a third of the timeout, so a call has at most four attempts. A call that reached no serving node changed nothing, and the next repeated its attempts.
A call that times out with an error other than `overloaded` now starts later calls after the last node that it has tried, skipping those whose connection has failed in the last minute.

Cost: the timeouts of one unavailable shard move the client's other calls too, possibly to a silent node that no call has tried in the last minute.

Test: `FailoverAfterTimeout` of `TestPythonClient` and `TestNodeJSClient`.
