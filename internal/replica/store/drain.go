package store

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/wire"
)

// Drain transfers every leadership that another replica can take, and accepts no more. It returns
// once no shard needs this node to elect a leader or to complete a majority, or with ctx's error.
func (s *Store) Drain(ctx context.Context) error {
	s.isDraining.Store(true)
	s.tickWorkers()
	for slices.ContainsFunc(s.registry.list(), s.isStillNeeded) || s.isNeededForMajority(ctx) {
		if err := s.config.Runtime.Sleep(ctx, tickInterval); err != nil {
			return err
		}
	}
	return nil
}

// isStillNeeded reports whether the shard has yet to get a leader elsewhere, which may need this node's
// vote, or has a voter that is catching up, as in a rolling restart, and could not yet complete a majority.
func (s *Store) isStillNeeded(replica *shard.Replica) bool {
	status, peers := replica.Status(), s.peers.GetView()
	return status.IsActive && slices.ContainsFunc(status.Descriptor.Replicas, func(member *wire.Replica) bool {
		peer := peers.GetPeer(member.Node())
		return member.IsVoter() && peer.IsAlive() && !peer.IsDraining && (status.IsLeader || status.Leader == 0 || peer.IsCatchingUp)
	})
}

// isNeededForMajority reports whether some shard has a majority with this node, and its other voters can become a current one but are not yet.
// Nodes that stop together do not count each other, so none of them waits.
func (s *Store) isNeededForMajority(ctx context.Context) bool {
	results := s.getPeerReplications(ctx)
	led, peers := wire.LedShards{}, s.peers.GetView()
	for _, result := range results {
		led.Add(result)
	}
	isRunning := func(member *wire.Replica) bool {
		peer := peers.GetPeer(member.Node())
		return peer.IsAlive() && !peer.IsDraining
	}
	isSelfOrRunning := func(member *wire.Replica) bool { return member.Node() == s.config.Node || isRunning(member) }
	canReturn := func(member *wire.Replica) bool {
		return member.Node() != s.config.Node && !s.config.Membership.IsLost(member.Node())
	}
	return slices.ContainsFunc(s.registry.list(), func(replica *shard.Replica) bool {
		status := replica.Status()
		isCurrent := func(member *wire.Replica) bool {
			return isRunning(member) && led[status.Descriptor.ID()].IsCurrent(member.Node())
		}
		return status.IsActive && s.isVoter(status) &&
			status.Descriptor.HasQuorum(isSelfOrRunning) && status.Descriptor.HasQuorum(canReturn) && !status.Descriptor.HasQuorum(isCurrent)
	})
}
