package store

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// isReachable reports whether node is this one, or exchanges heartbeats with it in both directions.
func (s *Store) isReachable(node keyspace.NodeID) bool {
	peer := s.peers.GetView().GetPeer(node)
	return node == s.config.Node || (peer.IsAlive() && peer.Grant.Epoch != 0)
}

// ReachesAnyQuorum reports whether the reachable nodes are a majority of one of this node's shards.
func (s *Store) ReachesAnyQuorum() bool {
	return slices.ContainsFunc(s.registry.list(), func(replica *shard.Replica) bool {
		status := replica.Status()
		return status.IsActive && status.Descriptor.HasQuorum(func(member *wire.Replica) bool { return s.isReachable(member.Node()) })
	})
}

// ReachesMostPeers reports whether the reachable nodes are a majority of this node and those that share a shard with it.
func (s *Store) ReachesMostPeers() bool {
	peers, reachableCount := s.ListPeerNodes(), 1
	for _, node := range peers {
		if s.isReachable(node) {
			reachableCount++
		}
	}
	return 2*reachableCount > len(peers)+1
}
