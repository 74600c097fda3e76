package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// ClockStatus returns the local clock's offset from the median of the peers, and whether the cluster accepts it.
// A starting node serves nothing for a lease period, so its first check may take that long.
func (s *Store) ClockStatus() (offset time.Duration, isHealthy bool) {
	now := s.config.Clock.Read()
	return s.peers.GetView().EstimateClockOffset(now), !now.IsUnverified || now.Monotonic-s.startedAt < lease.Period
}

// ReadVerifiedTime returns the time that the node stamps with, or 0 while its clock is unverified.
func (s *Store) ReadVerifiedTime() hlc.Timestamp {
	if now := s.config.Clock.Read(); !now.IsUnverified {
		return now.Timestamp()
	}
	return 0
}

func (s *Store) hasSkewedMember(descriptor *wire.Descriptor, now hlc.Reading) bool {
	peers := s.peers.GetView()
	return slices.ContainsFunc(descriptor.GetReplicas(), func(member *wire.Replica) bool {
		peer := peers.GetPeer(member.Node())
		isMeasured := peer.IsAlive() && peer.Grant.Epoch != 0
		return isMeasured && !peers.AgreesWithClock(member.Node(), now)
	})
}

// lacksVerifiedMajority reports whether request's shard has a live majority, but none with verified clocks.
func (s *Store) lacksVerifiedMajority(request *wire.Request, now hlc.Reading) bool {
	replica, peers := s.registry.get(keyspace.ShardID(request.ShardId)), s.peers.GetView()
	if replica == nil {
		return false
	}
	isAlive := func(member *wire.Replica) bool {
		return member.Node() == s.config.Node || peers.GetPeer(member.Node()).IsAlive()
	}
	descriptor := replica.Status().Descriptor
	return descriptor.HasQuorum(isAlive) && !descriptor.HasQuorum(func(member *wire.Replica) bool {
		if member.Node() == s.config.Node {
			return !now.IsUnverified
		}
		return isAlive(member) && !peers.GetPeer(member.Node()).ClockUnhealthy
	})
}

func (s *Store) tickClock() {
	query, targets := s.config.Clock.Tick(s.peers.GetHighestTimestamp())
	for _, node := range targets {
		s.sendUrgent(node, frameClock, query)
	}
}

// receiveClockMessage needs no admission: the sender may share no shard with this node, and its clock does not depend on its disk.
func (s *Store) receiveClockMessage(from keyspace.NodeID, body []byte) error {
	var message wire.ClockMessage
	if err := message.UnmarshalVT(body); err != nil {
		return err
	}
	if answer := s.config.Clock.Receive(from, &message); answer != nil {
		s.sendUrgent(from, frameClock, answer)
	}
	return nil
}
