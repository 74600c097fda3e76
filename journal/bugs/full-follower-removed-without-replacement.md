# A full follower was removed without a replacement

**Found by** independent models, on real processes and in the simulator.

**Symptom.** On three nodes, one disk was full for 20 s, and another was then lost. The written shards stayed unavailable until `cluster rebuild`. On five nodes, one full disk put two replicas of each written shard into one zone.

**Cause.** A replica that was paused for 15 s asked its leader to remove it, because that was the only way to free data whose deletes came after puts that did not fit. The controller then filled the gap from any zone.

**Fix.** No leader removes a full voter. The controller replaces the voters of a node that has been full for 15 s, by an ordinary move that keeps the shard's zones.
Without a target the voter stays, and [deletes what its shard has removed](../decisions/pruning.md).

**Tests.** `TestPausedVoterIsReplacedOnlyWithoutLosingAZone` and `TestShardWithAFullVoterSurvivesAnotherFailure` replace the tests that required the removal. `TestSeedsWithAFullDisk` now ends with a kill or a lost disk.

**Cost.** A node that another program has filled keeps its replicas, and stays full. Until `cluster upgrade`, a paused replica frees its deleted data only [if a snapshot fits](full-node-stays-full-before-upgrade.md).
