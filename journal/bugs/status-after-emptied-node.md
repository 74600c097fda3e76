# The status showed no under-replicated shard just after a node was emptied

Found by an independent model that tested the operator's procedures.

**Symptom.** A script replaced three disks in turn, and waited each time for `0 under-replicated`, as the runbook says. The first poll passed each time, and an acknowledged write was lost.

**Cause.** The status used the nodes' periodic reports, by which a node stays live for 3 s.

**Fix.** A status asks every live node after the request has arrived. A voter counts only if its node answers and its leader finds it *current*: it has synced all that was committed before the request, and its grant is at most 1 s behind the clock. `internal/store/replication.go` has that one definition. Waiting for each node's next report was rejected: it adds up to 2.5 s to every status, and a report that arrives after the request may have been built before it.

**Tests.** `TestStatusCountsAnEmptiedNodeAtOnce`, and `TestShardsOfAnOlderBuildAreJudgedByReports` for a rolling upgrade.

**Cost.** One call to each live node for a status. Concurrent requests share a round, and rounds start 4 ms for each node apart, at most 1 s. A lagging voter delays the status by 0.5 s, and a node that has just gone silent by 1.5 s. The call is new; a build of cluster version 2 refuses it, and the shards that it leads are judged by reports.
