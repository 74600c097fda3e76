package store

import (
	"slices"

	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// ReachesAnyQuorum reports whether this node and the peers that it exchanges heartbeats with, in both directions, are a majority of one of its shards.
func (s *Store) ReachesAnyQuorum() bool {
	peers := s.peers.GetView()
	isReachable := func(member *wire.Replica) bool {
		peer := peers.GetPeer(member.Node())
		return member.Node() == s.config.Node || (peer.IsAlive() && peer.Grant.Epoch != 0)
	}
	return slices.ContainsFunc(s.registry.list(), func(replica *shard.Replica) bool {
		status := replica.Status()
		return status.IsActive && status.Descriptor.HasQuorum(isReachable)
	})
}
