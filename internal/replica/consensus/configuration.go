package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func makeConfState(descriptor *wire.Descriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{}
	joint := descriptor.IsJoint()
	for _, member := range descriptor.Replicas {
		id := member.ReplicaId
		switch member.Role {
		case wire.Role_ROLE_VOTER:
			state.Voters = append(state.Voters, id)
			if joint {
				state.VotersOutgoing = append(state.VotersOutgoing, id)
			}
		case wire.Role_ROLE_INCOMING:
			state.Voters = append(state.Voters, id)
		case wire.Role_ROLE_OUTGOING:
			state.VotersOutgoing, state.LearnersNext = append(state.VotersOutgoing, id), append(state.LearnersNext, id)
		case wire.Role_ROLE_LEARNER, wire.Role_ROLE_DEPARTING:
			state.Learners = append(state.Learners, id)
		}
	}
	return state
}

// makeConfChange returns the Raft change that turns current into next. An empty one leaves a joint configuration.
func makeConfChange(current, next *wire.Descriptor, command []byte) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Context: command}
	if current.IsJoint() {
		return change
	}
	add := func(kind raftpb.ConfChangeType, member *wire.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: kind.Enum(), NodeId: new(member.ReplicaId)})
	}
	for _, member := range next.Replicas {
		switch {
		case member.Role == wire.Role_ROLE_INCOMING:
			add(raftpb.ConfChangeAddNode, member)
		case member.Role == wire.Role_ROLE_OUTGOING, current.FindByID(member.ID()) == nil:
			add(raftpb.ConfChangeAddLearnerNode, member)
		}
	}
	for _, member := range current.Replicas {
		if next.FindByID(member.ID()) == nil {
			add(raftpb.ConfChangeRemoveNode, member)
		}
	}
	if next.IsJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

// ApplyConfChange follows the StateMachine's replacement of the descriptor.
func (m *Member) ApplyConfChange(change *raftpb.ConfChangeV2) {
	if m.leader != nil {
		m.leader.quorumGrant = quorumGrant{}
		m.leader.ScheduleSync()
	}
	m.unlisted = nil
	m.raft.ApplyConfChange(change)
	m.logger.Debug("replicas changed", "descriptor", m.state.Shard)
}

// sendCommitted shares the commit index, up to limit, during an election in the middle of a membership change.
// The member with the longest log may have applied that it no longer votes, or not yet that it
// does, while the others wait for its vote under another configuration. No leader could then be elected to send them the commit index.
func (m *Member) sendCommitted(to keyspace.ReplicaID, limit uint64) {
	if m.state.Shard.IsStable() {
		return
	}
	index := min(m.state.AppliedIndex, limit)
	if term, err := m.log.Term(index); err == nil {
		m.sendControl(to, &wire.ReplicaMessage{Committed: &wire.Committed{SenderTerm: m.term, Entry: &wire.EntryID{Index: index, Term: term}}})
	}
}

// receiveCommitted raises Raft's commit index in the only way that it offers, by a heartbeat. That also
// raises the term to the sender's: Raft acknowledges its commit index to any leader whose term is not below its own.
// It skips a log with writes in flight, whose entry at that index Raft may be about to replace.
func (m *Member) receiveCommitted(sender keyspace.ReplicaID, committed *wire.Committed) {
	status, entry := m.raft.BasicStatus(), committed.Entry
	if m.leader == nil && !m.raft.HasReady() && entry.GetIndex() > status.GetCommit() && HasEntry(m.log, entry.Index, entry.Term) {
		heartbeat := NewRaftMessage(raftpb.MsgHeartbeat, sender, m.id, max(status.GetTerm(), committed.SenderTerm))
		heartbeat.Commit = &entry.Index
		m.stepRaft(heartbeat)
	}
}
