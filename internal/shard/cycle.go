package shard

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/raftlog"
)

// unsyncedMessages may be delivered once the log has synced sequence.
type unsyncedMessages struct {
	sequence raftlog.Sequence
	messages []*raftpb.Message
}

// AwaitedSequence returns the oldest log sequence number that the replica waits for.
func (r *Replica) AwaitedSequence() (sequence raftlog.Sequence, isWaiting bool) {
	if len(r.unsynced) == 0 {
		return 0, false
	}
	return r.unsynced[0].sequence, true
}

// Advance proposes queued work, sends messages, appends to the log and adds committed entries to the host's batch.
func (r *Replica) Advance() {
	r.deliverSynced()
	r.observeRole()
	if r.leader != nil {
		r.advanceLeader()
	}
	if r.raft.HasReady() {
		r.handleReady()
	}
	if r.leader != nil {
		r.sendBinds()
	}
}

func (r *Replica) handleReady() {
	ready := r.raft.Ready()
	if r.leader != nil {
		r.leader.confirmReads(ready.ReadStates)
	}
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			r.appendToLog(message)
		case raftpb.MsgStorageApply:
			r.applyEntries(message.Entries)
			r.applied = append(r.applied, message.Responses...)
		case raftpb.MsgApp:
			if !r.isCommitNotice(message) {
				r.send(message)
			}
		case raftpb.MsgPreVote:
			r.sendCommitted(keyspace.ReplicaID(message.GetTo()), message.GetIndex())
			r.send(message)
		case raftpb.MsgVote:
			voteRequests = append(voteRequests, message)
		case raftpb.MsgSnap:
			r.sendSnapshot(keyspace.ReplicaID(message.GetTo()))
		default:
			r.send(message)
		}
	}
	// A candidate could otherwise win on its peers' votes, crash before its own
	// term is durable, and lead the same term a second time with a different log.
	r.deferUntilSynced(r.log.Append(nil, nil), voteRequests)
	r.deliverSynced()
}

func (r *Replica) appendToLog(message *raftpb.Message) {
	var hardState *raftlog.HardState
	if message.Term != nil {
		hardState = &raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	r.deferUntilSynced(r.log.Append(hardState, message.Entries), message.Responses)
}

func (r *Replica) deferUntilSynced(sequence raftlog.Sequence, messages []*raftpb.Message) {
	if len(messages) > 0 {
		r.unsynced = append(r.unsynced, unsyncedMessages{sequence: sequence, messages: messages})
	}
}

func (r *Replica) deliverSynced() {
	count := 0
	for _, waiting := range r.unsynced {
		if waiting.sequence > r.host.Conditions().SyncedSequence {
			break
		}
		count++
		for _, message := range waiting.messages {
			if message.GetTo() == uint64(r.id) {
				r.stepRaft(message)
			} else {
				r.send(message)
			}
		}
	}
	r.unsynced = slices.Delete(r.unsynced, 0, count)
}

func (r *Replica) send(message *raftpb.Message) {
	if kind := message.GetType(); kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp {
		r.completeVote(message)
	}
	if node := r.findNode(keyspace.ReplicaID(message.GetTo())); node != 0 {
		r.host.SendMessage(node, r.state.Shard.ID(), message)
	}
}

func (r *Replica) findNode(id keyspace.ReplicaID) keyspace.NodeID {
	if member := r.state.Shard.FindByID(id); member != nil {
		return member.Node()
	}
	return r.newMembers[id]
}

// observeRole starts and ends leaderships as Raft's term and role change.
func (r *Replica) observeRole() {
	status := r.raft.BasicStatus()
	term, leaderID := status.GetTerm(), keyspace.ReplicaID(status.Lead)
	r.commitIndex = status.GetCommit()
	if term == r.term && status.RaftState == r.role && leaderID == r.leaderID {
		return
	}
	if term > r.term && status.GetVote() == uint64(r.id) {
		r.config.Counters.Elections.Add(1)
	}
	isNewLeadership := status.RaftState == raft.StateLeader && (r.leader == nil || term != r.term)
	r.term, r.role, r.leaderID = term, status.RaftState, leaderID
	if r.leader != nil && (r.role != raft.StateLeader || isNewLeadership) {
		r.endLeadership()
	}
	if isNewLeadership {
		r.beginLeadership()
	}
	r.resubmitParked()
}

// Finish runs after the host has committed the batch. It acknowledges applied writes and starts reads.
func (r *Replica) Finish() {
	if len(r.applied) > 0 {
		for _, message := range r.applied {
			r.stepRaft(message)
		}
		r.applied = slices.Delete(r.applied, 0, len(r.applied))
		r.log.Release(r.state.AppliedIndex)
	}
	if r.leader != nil {
		r.finishProposals()
		r.observeRole()
	}
	if r.leader != nil {
		r.admitReads()
	}
	r.publishStatus()
}
