package shard

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/lease"
)

// Promise is what a node owes to one shard's leaders. It is in memory, and outlives a replica that a snapshot replaces.
//
// A replica bound to (leader, term, epoch) neither campaigns nor votes until the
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
}

// AnswerInquiry returns the release for a MsgInquire about a term that this node no longer leads.
func (p *Promise) AnswerInquiry(inquiry *raftpb.Message) *raftpb.Message {
	return p.makeRelease(keyspace.ReplicaID(inquiry.GetTo()), keyspace.ReplicaID(inquiry.GetFrom()), inquiry.GetTerm())
}

func (p *Promise) makeRelease(from, to keyspace.ReplicaID, term uint64) *raftpb.Message {
	release := NewMessage(MsgRelease, from, to, term)
	release.Index = new(uint64(p.floor))
	return release
}

// sendRelease tells the other members that this node serves nothing more in ledTerm.
func (r *Replica) sendRelease() {
	for _, member := range r.state.Shard.Replicas {
		if member.ID() != r.id {
			release := r.promise.makeRelease(r.id, member.ID(), r.promise.ledTerm)
			if l := r.leader; l != nil && l.handoff.isTransferring {
				release.Commit = new(l.handoff.target.ReplicaId)
			}
			r.send(release)
		}
	}
}

// isBound notices the end of the bound epoch. The table's EndedFloor covers that epoch from then on.
func (r *Replica) isBound() bool {
	p := r.promise
	if p.epoch != 0 && r.getPeer(p.leaderNode).Epoch != p.epoch {
		p.epoch = 0
		r.election.leaderContactAt = r.now() // A leader that is back already gets time to bind again.
	}
	return p.epoch != 0
}

// getVoteFloor is valid only while the replica is unbound.
func (r *Replica) getVoteFloor() hlc.Timestamp {
	return max(r.promise.floor, r.host.Conditions().Peers.EndedFloor)
}

// receiveBind binds the replica (B2), and confirms that along with its commit index.
func (r *Replica) receiveBind(from keyspace.NodeID, bind *raftpb.Message) {
	p, term, leaderID := r.promise, bind.GetTerm(), keyspace.ReplicaID(bind.GetFrom())
	status := r.raft.BasicStatus()
	switch epoch := r.getPeer(from).Epoch; {
	// A pre-candidate could still complete its campaign.
	case status.RaftState != raft.StateFollower || term != status.GetTerm() || term <= p.releasedTerm || epoch == 0:
		return
	case !r.isBound():
		p.epoch, p.leaderNode, p.leaderID, p.term = epoch, from, leaderID, term
	case p.term != term:
		r.inquire()
		return
	}
	r.catchUpIndex = cmp.Or(r.catchUpIndex, bind.GetCommit())
	bound := NewMessage(MsgBound, r.id, leaderID, term)
	bound.Index, bound.Commit, bound.LogTerm = new(uint64(p.epoch)), new(status.GetCommit()), new(r.getFlushedGeneration())
	r.send(bound)
}

// receiveRelease ends the binding to a leader that has stopped serving (B4).
func (r *Replica) receiveRelease(from keyspace.NodeID, release *raftpb.Message) {
	p := r.promise
	p.floor, p.releasedTerm = max(p.floor, hlc.Timestamp(release.GetIndex())), max(p.releasedTerm, release.GetTerm())
	if from == p.leaderNode && release.GetTerm() >= p.term {
		p.epoch = 0
	}
	if release.GetCommit() != 0 {
		r.postponeCampaign() // A second candidate could split the vote.
	}
	r.stepDeferredVote()
}

// inquire asks the bound leader for its release, which it sends only if it no longer leads. Whatever needs
// this replica's vote or binding prompts an inquiry, so a lost release does no lasting harm.
func (r *Replica) inquire() {
	p := r.promise
	inquiry := NewMessage(MsgInquire, r.id, p.leaderID, p.term)
	inquiry.Index = new(r.term)
	r.host.SendMessage(p.leaderNode, r.state.Shard.ID(), inquiry)
}

func (r *Replica) receiveInquiry(from keyspace.NodeID, inquiry *raftpb.Message) {
	switch {
	case r.leader == nil || r.leader.term != inquiry.GetTerm():
		r.host.SendMessage(from, r.state.Shard.ID(), r.promise.AnswerInquiry(inquiry))
	case inquiry.GetIndex() > r.leader.term:
		r.stepDown()
	}
}
