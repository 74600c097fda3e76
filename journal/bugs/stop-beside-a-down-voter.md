# SIGTERM did not wait while another voter was down

**Found** by an independent model that compared the rolling restart with the manual.

**Symptom.** A node exited at once although its shards had no majority without it. If the other voter was just restarting, writes stopped until it had caught up.

**Cause.** The wait covered only voters whose heartbeats arrived.

**Fix.** A node waits while a shard has a majority with it, and none that is current without it. It does not wait for a lost node, or as a shard's only voter.
Nodes that stop together do not count each other, so stopping a whole cluster takes no longer.

**Tests.** `TestStoppingNodeWaitsForAVoterThatIsDown` and `TestNodesThatStopTogetherDoNotWaitForEachOther`.

**Cost.** Such a stop takes the whole 5 s if the other voter stays down, as for the second of three nodes that are stopped in turn.
