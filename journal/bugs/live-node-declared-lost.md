# A running node was declared lost

Found by two independent models, which tested the operator's commands and the public interfaces.

**Symptom.** A node returned within 10 s of a rebuild's plan. `rebuild --accept-data-loss` accepted it as lost, and 0 of 100 keys remained. `declare-lost` did the same.

**Cause.** A survey made one call to each node, and took any error for silence. The connection pool answered that call with the failure of an earlier dial.

**Fix.** A survey repeats its call for 3 s, which outlasts any earlier dial. Just before the announcement it asks all nodes again, and refuses
an ID from which any of them receives heartbeats. That needs no catalog, and also covers a node that only the coordinator cannot reach.

**Tests.** `TestOneFailedCallIsNotSilence` and `TestNodeThatSendsHeartbeatsIsNotDeclaredLost` in `internal/sim`.

**Cost.** `declare-lost`, and each `rebuild` or plan, take 3 s longer. A status without the catalog takes 1 s longer while a node is down.
A node that has quarantined its data declares its former ID lost about 0.7 s later, once its peers' epochs have ended.
That delay exposed an assumption of `TestLeaderWhoseEngineIsAheadOfItsLogLosesNothing`: that a repair puts two neighbours on the same nodes. Its merge now aligns them first.
