# A voter that lacked all recent writes counted as a full replica

Found by an independent model that tested the operator's procedures.

**Symptom.** After a pause or a partition, the status was `healthy` while the node had 1 of 200 MiB. SIGTERM stopped the next node at once, and writes timed out until it was back.

**Cause.** The status and the wait at SIGTERM used a flag that describes only the first catch-up after a start.

**Fix.** Both count only [current voters](status-after-emptied-node.md). A stopping node waits while a shard's other running voters are a majority, but its current ones are not.

**Tests.** `TestVoterThatLagsAfterAPartitionIsMissing`.

**Cost.** A stop takes one more round of calls, and up to its limit of 5 s beside a lagging voter.
