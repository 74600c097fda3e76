# A rolled-back node of two served beside a peer that had seen its later state

**Found** by an independent model that tested [the previous fix](rollback-before-growth-loses-later-writes.md). It also showed the first two symptoms on `457dfda`.

**Symptoms.** After the runbook's rollback of one node:

1. The cluster was healthy. At the next move or growth, the node quarantined its sole voters, with the writes since the rollback.
2. A rolled-back catalog issued tenant IDs again, so two tenants read each other's data. The other node accepted a revoked token.
3. The right half of a later split stayed unavailable.

**Cause.** A witness counted only if it came from a frame, and from a node that had joined later. The stored witness was a run's first sync,
and did not count at the node's own address. The quarantine assumed that other replicas exist.

**Fix.** Announcements carry the last synced sequence number. Two nodes exchange once a second, and store it.
Either exits if the other has a witness that it lacks, and asks before it opens its store. A refused directory stores no witness:
the first attempt did, and then refused the peer's copy from the same time.
A rolled-back node exits instead of quarantining in a cluster of one or two, or if it holds a confirmed sole voter.
An unconfirmed one in a larger cluster has served nothing since its start, and is still quarantined, so a copy from before the growth rejoins.

**Tests.** `TestEitherNodeOfTwoRefusesADirectoryWithoutAWitnessedSync`, `TestAnnouncementCoversAnAcknowledgedWrite`, `TestRefusedSoleVoterExitsAndKeepsItsData`
and `TestNodeOfTwoIsRolledBackOnlyTogetherWithItsPeer`, which also runs the runbook's rollback of both nodes. Its other two procedures were each run once by hand.

**Cost.** One node of two can no longer be rolled back alone. Each makes one call a second, and rewrites `accepted-moves` about twice a second while its peer syncs.

**Limits.** A copy from after the last exchange is accepted. Both nodes then hold what they would if the first had stopped at the copy's time, apart from what clients have carried over, such as writes under a new tenant ID.
A witness in every response between the nodes would not cover that. Each acknowledgement would have to wait for the other node's disk, so that neither could serve while the other is down.
A peer of `457dfda` announces no witness. Without `--join`, an older copy serves until it reaches its peer.

**Later.** The second node [holds no replica any more](../decisions/unreplicated-clusters.md), and these witnesses are deleted.
