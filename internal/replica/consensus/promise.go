package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// Promise is the state that restricts a node's votes in one shard. It is in memory, and outlives a member that a snapshot replaces.
//
// A member bound to (leader, term, epoch) neither campaigns nor votes until the
// leader releases it or the epoch ends (B3). Either way its later votes carry a
// floor at or above every timestamp that the leader used on the strength of
// this node's grants (B5). A leader's majority of bound voters meets every
// electing majority, which gives it both a lease and a ceiling. Seeing a higher
// term must not end a binding: the old leader may still be counting on it.
type Promise struct {
	// epoch is 0 while unbound.
	epoch      lease.Epoch
	leaderNode keyspace.NodeID
	leaderID   keyspace.ReplicaID
	term       uint64
	// releasedTerm is the highest term whose leader is known to have stopped serving.
	releasedTerm uint64
	// ledTerm <= releasedTerm is the last term that this node led.
	ledTerm uint64
	// floor is at or above the high-water marks of the terms that this node led or was released from.
	floor hlc.Timestamp
	// entryBound is nil, or at or above every entry that an earlier run of this node has helped to commit (R2).
	entryBound *wire.EntryID
}

func (p *Promise) raiseFloor(floor hlc.Timestamp) { p.floor = max(p.floor, floor) }

// MakeRelease returns the release of a term that this node does not lead.
func (p *Promise) MakeRelease(term uint64) *wire.ReplicaMessage {
	return &wire.ReplicaMessage{Release: &wire.Release{Term: term, HighWater: uint64(p.floor)}}
}

// binding is a member's use of its node's Promise.
type binding struct {
	member *Member
	*Promise
}

// isBound notices the end of the bound epoch. The table's EndedFloor covers that epoch from then on.
func (b binding) isBound() bool {
	if m := b.member; b.epoch != 0 && !m.getPeer(b.leaderNode).HasEpoch(b.epoch) {
		b.epoch = 0
		m.election.leaderContactAt = m.now() // A leader that is back already gets time to bind again.
	}
	return b.epoch != 0
}

// getVoteFloor is valid only while the member is unbound.
func (b binding) getVoteFloor() hlc.Timestamp {
	return max(b.floor, b.member.host.Conditions().Peers.EndedFloor)
}

// receiveBind binds the member (B2), and confirms that along with its commit index.
func (b binding) receiveBind(from keyspace.NodeID, leaderID keyspace.ReplicaID, bind *wire.Bind) {
	m := b.member
	status := m.raft.BasicStatus()
	switch epoch := m.getPeer(from).Epoch; {
	// A pre-candidate could still complete its campaign.
	// safeguard: fix-bound-pre-candidate
	case status.RaftState != raft.StateFollower || bind.Term != status.GetTerm() || bind.Term <= b.releasedTerm || epoch == 0:
		return
	case !b.isBound():
		b.epoch, b.leaderNode, b.leaderID, b.term = epoch, from, leaderID, bind.Term
	case b.term != bind.Term:
		b.sendInquiry()
		return
	}
	m.catchUpIndex = cmp.Or(m.catchUpIndex, bind.CommitIndex)
	m.sendControl(leaderID, &wire.ReplicaMessage{Bound: &wire.Bound{
		Term: bind.Term, Epoch: uint64(b.epoch), CommitIndex: status.GetCommit(), FlushedGeneration: m.machine.GetFlushedGeneration(),
	}})
}

// sendRelease tells the other members that this node serves nothing more in ledTerm.
func (b binding) sendRelease(hasSuccessor bool) {
	for _, other := range b.member.state.Shard.Replicas {
		if other.ID() != b.member.id {
			message := b.MakeRelease(b.ledTerm)
			message.Release.HasSuccessor = hasSuccessor
			b.member.sendControl(other.ID(), message)
		}
	}
}

// receiveRelease ends the binding to a leader that has stopped serving (B4).
func (b binding) receiveRelease(from keyspace.NodeID, release *wire.Release) {
	b.raiseFloor(hlc.Timestamp(release.HighWater))
	b.releasedTerm = max(b.releasedTerm, release.Term)
	if from == b.leaderNode && release.Term >= b.term {
		b.epoch = 0
	}
	// safeguard: fix-transfer-election
	if release.HasSuccessor {
		b.member.election.awaitSuccessor() // A second candidate could split the vote.
	}
	b.member.election.stepDeferredVote()
}

// sendInquiry asks the bound leader, if any, for its release, which it sends only if it no longer leads. Whatever
// needs this member's vote or binding prompts an inquiry, so a lost release does no lasting harm.
func (b binding) sendInquiry() {
	if m := b.member; b.isBound() {
		inquiry := &wire.ReplicaMessage{Inquiry: &wire.Inquiry{BoundTerm: b.term, SenderTerm: m.term}}
		m.host.SendMessage(b.leaderNode, m.state.Shard.ID(), newControlMessage(m.id, b.leaderID, inquiry))
	}
}

func (b binding) receiveInquiry(sender keyspace.ReplicaID, inquiry *wire.Inquiry) {
	switch leader := b.member.leader; {
	case leader == nil || leader.Term != inquiry.BoundTerm:
		b.member.sendControl(sender, b.MakeRelease(inquiry.BoundTerm))
	case inquiry.SenderTerm > leader.Term:
		leader.stepDown()
	}
}
