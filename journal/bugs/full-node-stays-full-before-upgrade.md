# Before `cluster upgrade`, a full node kept its deleted data

**Found by** an independent model, on real processes.

**Symptom.** At cluster version 4, a tenant filled one volume and was deleted. 100 s later the node was still full. The previous release recovered in about 40 s.

**Cause.** [The removal of a full voter](full-follower-removed-without-replacement.md) was deleted at every cluster version, but pruning needs version 5. The snapshot that the voter requested was refused below the floor of puts, however small it was.

**Fix.** Before version 5, a voter's snapshot may use the reserve down to the floor of needed replication, for as long as the received bytes are below the estimated size of the replica. The receiver decides alone, so no message changes.

| Option, rejected on paper | Why not |
| --- | --- |
| Prune at version 4 | After a rollback of the build, the previous release would ignore the pruned mark, and serve incomplete data |
| Remove the voter again at version 4 | That left a shard one failure from a rebuild |
| Admit every snapshot down to that floor | Growing snapshots would use up the reserve, and the shrinking one would then not fit |

**Cost.** At version 4, each refused attempt can transfer up to the replica's size, every 20 s once the backoff has grown.

**Still open** until `cluster upgrade`: a voter whose missed writes do not fit above that floor, and a full node of the previous release beside later leaders. `TestPausedReplicaPrunesBeforeTheUpgrade` is expected to fail.

**Test.** `TestFullVoterTakesAShrinkingSnapshotBeforeTheUpgrade`.

A stored format that the previous release refuses would make pruning safe at version 4, but would end the return to that release before `cluster upgrade`. A rebuild by a node of that release would still take a pruned replica for a complete one.
