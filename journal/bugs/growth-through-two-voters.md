# Growth from one node passed through two voters

**Found by** an independent model, on real processes.

**Symptom.** While one node grew to three, the loss of a new node's disk left the catalog with one voter of two. Nothing could recover it, although the first node held all data.

**Cause.** The controller added one voter at a time. Two voters fail with either node, so each shard tolerated less than it had with one. The shards of a rebuild grew in the same way,
and the catalog passed through four voters on its way to five, half of them in one zone.

**Fix.** The leader of a sole voter's shard, or of a catalog of three, holds its first learner back. The controller adds a second once the first has its snapshot, and one joint configuration promotes both.
The second copy inherits the first one's slot, because sixteen first learners would otherwise fill the leader's limit. The simulator now checks every change that no script requested (S13).

**Rejected.** One request that adds both learners: Raft would enter a joint configuration for it, and the controller could not tell which of two copies had stalled.

**Cost.** It needs cluster version 5. A sole voter stays alone while only one other node can take a replica. The catalog still shrinks from five voters to three through four.

**Tests.** `TestGrowthSurvivesTheLossOfANewDisk` and `TestCatalogGrowsFromThreeVotersToFiveInOneChange`.
