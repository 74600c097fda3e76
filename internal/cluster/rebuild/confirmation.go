package rebuild

// Nodes answer a poll at different moments. One may list a new voter whose node answered before it had the replica,
// so a healthy shard can appear to have no majority, or no replica. Generations and tombstones only rise: if two
// consecutive polls show the same ones for a span, all nodes had them at one moment between the two.

import (
	"slices"

	"github.com/driftproof/driftproof/internal/wire"
)

// replicaVersion identifies a node's replica or orphaned span under one descriptor.
type replicaVersion struct {
	nodeID, shardID, generation uint64
	startKey, endKey            string
	isOrphaned                  bool
}

func getReplicaVersion(replica *wire.ReplicaProgress) replicaVersion {
	shard := replica.Shard
	return replicaVersion{replica.NodeId, shard.ShardId, shard.Generation, string(shard.StartKey), string(shard.EndKey), replica.IsOrphaned}
}

// isConfirmedBy reports whether previous has the same replicas in s.spansWithoutMajority. previous is nil, or ended before s began.
func (s *inventoryPoll) isConfirmedBy(previous *inventoryPoll) bool {
	if len(s.spansWithoutMajority) == 0 {
		// A new voter whose node has answered too early appears to await a snapshot.
		return s.awaitingSnapshot == nil || previous != nil
	}
	if previous == nil {
		return false
	}
	// A replica that was added and removed between two answers of its node has left only a tombstone.
	for key, endReplicaID := range s.excluded {
		if !s.hasMajorityByShardID[key.shard] && previous.excluded[key] != endReplicaID {
			return false
		}
	}
	return !s.hasUnmatchedReplica(s.replicas, previous.replicas) && !s.hasUnmatchedReplica(previous.replicas, s.replicas)
}

// hasUnmatchedReplica reports whether one of replicas overlaps s.spansWithoutMajority, and others lacks its version.
func (s *inventoryPoll) hasUnmatchedReplica(replicas, others []*wire.ReplicaProgress) bool {
	versions := make(map[replicaVersion]bool, len(others))
	for _, other := range others {
		versions[getReplicaVersion(other)] = true
	}
	return slices.ContainsFunc(replicas, func(replica *wire.ReplicaProgress) bool {
		return !versions[getReplicaVersion(replica)] && slices.ContainsFunc(s.spansWithoutMajority, replica.Shard.Span().Overlaps)
	})
}
