# After a rollback to before the second node joined, new writes were lost

**Found** by an independent model that tested clusters of two nodes. The same steps lose nothing on `457dfda`.

**Symptom.** Node 1 was restored as the runbook said, while node 2 kept running. Both held the only voter of four shards.
Node 1 routed their writes to node 2, and returned the old values after its next restart.

**Cause.** Node 2 had a witness against node 1 from the moves of those replicas, but the two exchanged no further frame, and node 1 ignored the witness in announcements.

**Fix.** In a cluster of two, a node exits if the response of a peer that joined later has such a witness. Its unconfirmed sole voters wait for that comparison.
A response to a caller at its listed address omits the witness from `accepted-moves`, so a rollback to after the last move of a replica still serves.

**Rejected.** Stopping the node that the catalog does not know. Writes would be lost until its next report, and the first node would keep its routes to it.

**Test.** `TestDirectoryFromBeforeTheSecondNodeExitsUntilThatIsEmptied`.

**Cost.** Such a rollback needs the second node to be stopped and emptied.

**Limit.** Without `--join`, or if the second node answers before its store is open, the first serves until their next exchange.

**Later.** [One rule for either node](rolled-back-node-of-two-serves.md) now refuses every witnessed rollback, at any address.
