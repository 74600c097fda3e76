# The status ignored a cut link between two followers

**Found** by an independent model that tested the status.

**Symptom.** No shard was under-replicated although two followers could not reach each other. Stopping their leader, as the rolling restart then permits, blocked writes.

**Cause.** Only the leader judged the voters, and it reached both.

**Fix.** Each node's answer to a status also lists the peers from which it has received no frame. It waits for them as long as a leader waits for a voter, 0.5 s.
A shard is under-replicated if one of its voters lists another. With five voters that is stricter than necessary, like the rule that every voter must be current.

**Test.** `TestStatusCountsFollowersThatCannotReachEachOther`.

**Limit.** A node of `457dfda` lists no peers. `/readyz` and the node's metrics use only the leaders' views.
