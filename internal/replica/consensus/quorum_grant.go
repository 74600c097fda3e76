package consensus

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// quorumGrant is the highest ceiling and lease that a majority of bound voters has granted.
type quorumGrant struct {
	// The values are for peers and the applied descriptor, unless peers is nil. They are never carried
	// over to another configuration: grants bind only elections one membership step away, and the
	// high-water mark in each step's entry binds the later ones (B6).
	peers      *lease.View
	ceiling    hlc.Timestamp
	leaseUntil time.Duration
	supporters Supporters
}

// Supporter is a live follower that has bound itself to the leader's term in Epoch, and is a majority together with the leader.
// No other member can become leader before that epoch ends or the leader stops serving (B3).
type Supporter struct {
	Node  keyspace.NodeID
	Epoch lease.Epoch
}

// Supporters is in node order, with its unused elements first.
type Supporters [2]Supporter

// GetSupporters returns the zero value if no single follower can confirm the leader.
func (l *Leader) GetSupporters() Supporters { return l.getQuorumGrant().supporters }

// GetRoundTrip returns the round trip to the nearest supporter, or 0 if there is none.
func (l *Leader) GetRoundTrip() time.Duration {
	supporters := l.GetSupporters()
	roundTrip := l.member.getPeer(supporters[1].Node).GetRoundTrip()
	if supporters[0].Node != 0 {
		return min(roundTrip, l.member.getPeer(supporters[0].Node).GetRoundTrip())
	}
	return roundTrip
}

// GetCeiling returns the highest timestamp that a majority of bound voters has durably granted (T2).
func (l *Leader) GetCeiling() hlc.Timestamp { return l.getQuorumGrant().ceiling }

// HasLease reports whether no other member can have become leader by the start of this cycle.
func (l *Leader) HasLease() bool {
	// safeguard: T8-lease
	return l.member.now() < l.getQuorumGrant().leaseUntil
}

// findGrant returns the grant of member's node if it counts for this shard (B2).
func (l *Leader) findGrant(member *wire.Replica) (lease.Grant, bool) {
	m := l.member
	if member.ID() == m.id {
		return lease.Grant{LeaseUntil: math.MaxInt64, Ceiling: m.host.Conditions().Peers.MaxGranted}, true
	}
	if grant := m.getPeer(member.Node()).Grant; grant.Epoch != 0 && grant.Epoch == l.getFollower(member.ID()).boundEpoch {
		return grant, true
	}
	return lease.Grant{}, false
}

func (l *Leader) getQuorumGrant() *quorumGrant {
	s, peers := &l.quorumGrant, l.member.host.Conditions().Peers
	if s.peers == peers {
		return s
	}
	*s = quorumGrant{peers: peers}
	for _, member := range l.member.state.Shard.Replicas {
		candidate, isBound := l.findGrant(member)
		if isBound && l.isMajorityWith(member) {
			s.supporters = Supporters{s.supporters[1], {Node: member.Node(), Epoch: candidate.Epoch}}
		}
		if candidate.Ceiling > s.ceiling && l.hasGrantQuorum(func(grant lease.Grant) bool { return grant.Ceiling >= candidate.Ceiling }) {
			s.ceiling = candidate.Ceiling
		}
		if candidate.LeaseUntil > s.leaseUntil && l.hasGrantQuorum(func(grant lease.Grant) bool { return grant.LeaseUntil >= candidate.LeaseUntil }) {
			s.leaseUntil = candidate.LeaseUntil
		}
	}
	if s.supporters[0].Node > s.supporters[1].Node {
		s.supporters[0], s.supporters[1] = s.supporters[1], s.supporters[0]
	}
	return s
}

func (l *Leader) isMajorityWith(follower *wire.Replica) bool {
	m := l.member
	isInPair := func(member *wire.Replica) bool { return member.ID() == m.id || member.ID() == follower.ID() }
	return follower.ID() != m.id && follower.IsVoter() && m.IsAlive(follower) && m.state.Shard.HasQuorum(isInPair)
}

func (l *Leader) hasGrantQuorum(predicate func(lease.Grant) bool) bool {
	return l.member.state.Shard.HasQuorum(func(member *wire.Replica) bool {
		grant, isBound := l.findGrant(member)
		return isBound && predicate(grant)
	})
}

// hasQuorum reports whether a majority is alive, bound and accepts the leader's clock.
func (l *Leader) hasQuorum() bool {
	m := l.member
	return m.state.Shard.HasQuorum(func(member *wire.Replica) bool {
		_, isBound := l.findGrant(member)
		return isBound && m.IsAlive(member) && m.AgreesWithClock(member)
	})
}
