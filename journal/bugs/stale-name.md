# A stale cached name refused a healthy successor

Found by an independent model that tested the clients, and by a model that reviewed the project's records.

**Symptom.** A node had cached a name that was then re-created. Without the catalog's majority, every request through it was `unavailable`.
While the predecessor's shard was down, its first request failed too.

**Cause.** The fallback to single catalog replicas ran only for an uncached name. After a fence, reads, writes and atomic batches each asked the catalog's leader.
An unavailable shard reports no fence, and the name was refreshed only after the request had timed out.

**Fix.** `sendToKnown` serves reads and writes alike. After a fence it refreshes the name with the fallback, and continues with any later tenant, which has its own fences.
A request that has been retried for 200 ms refreshes the name in the background, and leaves the shard once the name has moved. A write with an unresolved attempt stays, since it may have been applied.

**Tests.** `TestStaleNameReachesTheSuccessorWithoutTheCatalog` in `internal/kv`. `TestUnavailablePredecessorDoesNotBlockItsName` now requires the first request to succeed.

**Cost.** A request that meets a fence reads the catalog once more.

**The rest.** A node refreshed at most two names a second, so a first request still failed while the shard blocked many tenants. A request that has been
retried for 1 s now refreshes its own name, 16 names at a time. `TestUnavailablePredecessorsDoNotBlockManyNames` shows it with 100 names.
During a shard's outage, that costs the catalog one read a second for each node and blocked name.
