# A sole voter that rebooted during the growth waited without end

**Found by** an independent model, on real processes.

**Symptom.** The first node rebooted after the third had joined. Every shard stayed unavailable although all nodes answered, and nothing was logged. The sole voter of a rebuilt shard had the same wait.

**Cause.** The only evidence for a sole voter's disk was that the cluster had fewer than three nodes.

**Fix.** In a larger cluster the node asks all others. It trusts its disk if none has observed a sync that the disk lacks, and none holds a later descriptor of those keys with another voter. It logs what it waits for.

**Cost.** One silent node keeps it waiting, because that node may have become a voter. As in an unreplicated cluster, it cannot detect a rollback of writes that no peer has seen a sync of.
A first version also confirmed a shard that was giving up its second voter, which `TestCopyThatLoggedTheLastVoterRemovalDoesNotServe` showed to lose a write.

**Tests.** `TestSoleVoterServesAfterARebootDuringGrowth` and `TestCopyFromDuringTheGrowthDoesNotServeAlone`.
