package consensus

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

type receivedAnswer struct {
	*wire.RecoveryAnswer
	node keyspace.NodeID
	id   keyspace.ReplicaID
	// destroyedAt is when the first answer with IsDestroyed arrived, or 0.
	destroyedAt time.Duration
}

// answerSet holds each member's answer to the latest query that it has answered.
type answerSet []receivedAnswer

func (s answerSet) find(id keyspace.ReplicaID) *receivedAnswer {
	if index := slices.IndexFunc(s, func(answer receivedAnswer) bool { return answer.id == id }); index >= 0 {
		return &s[index]
	}
	return nil
}

func (s *answerSet) record(answer receivedAnswer, now time.Duration) {
	stored := s.find(answer.id)
	if stored == nil {
		*s = append(*s, answer)
		stored = &(*s)[len(*s)-1]
	}
	if answer.Query.Monotonic >= stored.Query.Monotonic {
		stored.RecoveryAnswer = answer.RecoveryAnswer
	}
	if answer.IsDestroyed && stored.destroyedAt == 0 {
		stored.destroyedAt = now
	}
}

// computeBound returns the highest term, floor and entry that the requester, whose own state is own, may have forgotten (R2).
// If the answers do not suffice, it returns nil and the nodes whose answers it waits for.
func (s answerSet) computeBound(host Host, own receivedAnswer) (bound *wire.RecoveryAnswer, awaited []keyspace.NodeID) {
	if leader := s.findLeaderOfLearner(own.id); leader != nil {
		return &wire.RecoveryAnswer{Term: leader.Term, LastEntry: &wire.EntryID{}}, nil
	}
	// safeguard: R2-newest-descriptor
	required := append(slices.Clip(s), own).listRequired(own.id)
	// safeguard: R2-sole-voter
	if !slices.ContainsFunc(required, (*wire.Replica).IsLastingVoter) && !host.IsUnreplicated() {
		return nil, []keyspace.NodeID{own.node} // The requester may have committed alone, and added voters that no answer lists.
	}
	// safeguard: R2-lost-node
	required = slices.DeleteFunc(required, func(member *wire.Replica) bool { return host.IsNodeLost(member.Node()) })
	conditions := host.Conditions()
	for _, member := range required {
		// A node whose disk hangs cannot record the requester's run, and so does not answer.
		if peer := conditions.Peers.GetPeer(member.Node()); !peer.IsAlive() || (peer.SyncLatency > lease.MaxFastSyncLatency && s.find(member.ID()) == nil) {
			awaited = append(awaited, member.Node())
		}
	}
	if exempt := conditions.Checkpoint.findExempt(own.Shard, required, s, conditions.Peers); exempt != nil && !s.isComplete(required, conditions.Peers) {
		required = slices.DeleteFunc(required, func(member *wire.Replica) bool { return member == exempt })
		// The exempt member may be the only one that knows who has succeeded a destroyed one.
		// safeguard: R4-no-destroyed-member
		s = slices.DeleteFunc(slices.Clone(s), func(answer receivedAnswer) bool { return answer.IsDestroyed })
	}
	if !s.isComplete(required, conditions.Peers) {
		return nil, awaited
	}
	bound = &wire.RecoveryAnswer{LastEntry: &wire.EntryID{}}
	for _, member := range required {
		answer := s.find(member.ID())
		bound.Term, bound.Floor = max(bound.Term, answer.Term), max(bound.Floor, answer.Floor)
		if answer.LastEntry.Compare(bound.LastEntry) > 0 {
			bound.LastEntry = answer.LastEntry
		}
	}
	return bound, nil
}

// findLeaderOfLearner returns the answer of a leader that shows that requester has never been a voter, and so has
// counted in no quorum. A confirmed majority's answers must show that this leader had no successor when requester restarted.
func (s answerSet) findLeaderOfLearner(requester keyspace.ReplicaID) *wire.RecoveryAnswer {
	for _, leader := range s {
		isInTerm := func(member *wire.Replica) bool {
			answer := s.find(member.ID())
			// safeguard: R2-learner-majority
			return answer != nil && answer.IsConfirmed && answer.Term == leader.Term
		}
		// safeguard: R2-learner-promotion
		if leader.IsLeader && !leader.HasPendingPromotion &&
			leader.Shard.FindByID(requester).GetRole() == wire.Role_ROLE_LEARNER && leader.Shard.HasQuorum(isInTerm) {
			return leader.RecoveryAnswer
		}
	}
	return nil
}

// listRequired returns the members of the newest descriptor, other than requester, that may consider themselves voters.
// A later descriptor is impossible once they have all answered, because one of them would hold its entry.
func (s answerSet) listRequired(requester keyspace.ReplicaID) (required []*wire.Replica) {
	var newest *wire.Descriptor
	var hasPendingPromotion bool
	for _, answer := range s {
		if answer.Shard.GetGeneration() > newest.GetGeneration() || newest == nil {
			newest, hasPendingPromotion = answer.Shard, false
		}
		hasPendingPromotion = hasPendingPromotion || (answer.HasPendingPromotion && answer.Shard.Generation == newest.Generation)
	}
	for _, member := range newest.Replicas {
		// safeguard: R2-pending-promotion, R2-departing-member
		if member.ID() != requester && (member.Role != wire.Role_ROLE_LEARNER || hasPendingPromotion) {
			required = append(required, member)
		}
	}
	return required
}

// isComplete requires answers to queries that followed the last loss of state of every required member. Otherwise a leader
// could commit with a forgotten acknowledgement after one member's answer, and lose the unsynced entry before its own.
func (s answerSet) isComplete(required []*wire.Replica, peers *lease.View) bool {
	var barrier time.Duration
	for _, member := range required {
		answer := s.find(member.ID())
		// A destroyed voter shows that the descriptor is outdated, but not by what.
		// safeguard: R2-destroyed-voter
		if answer == nil || (answer.IsDestroyed && member.IsVoter()) {
			return false
		}
		// safeguard: R2-query-after-restart
		barrier = max(barrier, peers.GetPeer(member.Node()).AdmittedAt, answer.destroyedAt)
	}
	return !slices.ContainsFunc(required, func(member *wire.Replica) bool { return time.Duration(s.find(member.ID()).Query.Monotonic) <= barrier })
}

// findExempt returns the one required member whose answer the checkpoint replaces, or nil (R4). Two such members could have
// changed the membership between themselves, so all others that the checkpoint lacks, such as a new learner, must answer.
func (c *Checkpoint) findExempt(shard *wire.Descriptor, required []*wire.Replica, answers answerSet, peers *lease.View) *wire.Replica {
	// safeguard: R4-confirmed-spans, R4-not-for-catalog
	if c == nil || shard.ID() == keyspace.CatalogShard || !c.Spans.Covers(shard.Span()) {
		return nil
	}
	var unlisted []*wire.Replica
	for _, member := range required {
		switch index := slices.IndexFunc(c.Peers, func(run *wire.PeerRun) bool { return run.NodeId == member.NodeId }); {
		case index < 0:
			unlisted = append(unlisted, member)
		// As leader, an earlier run may have counted the requester and the exempt member, and then lost its own unsynced state.
		// safeguard: R4-same-runs
		case lease.BootID(c.Peers[index].BootId) != peers.GetPeer(member.Node()).Boot:
			return nil
		}
	}
	// safeguard: R4-one-silent-peer
	if len(unlisted) > 1 {
		unlisted = slices.DeleteFunc(unlisted, func(member *wire.Replica) bool { return answers.find(member.ID()) != nil })
	}
	if len(unlisted) != 1 {
		return nil
	}
	return unlisted[0]
}
