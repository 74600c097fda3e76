package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
)

// unsyncedMessages may be delivered once the log has synced sequence.
type unsyncedMessages struct {
	sequence raftlog.Sequence
	messages []*raftpb.Message
}

// AwaitedSequence returns the oldest log sequence number that the member waits for.
func (m *Member) AwaitedSequence() (sequence raftlog.Sequence, isWaiting bool) {
	if len(m.unsynced) == 0 {
		return 0, false
	}
	return m.unsynced[0].sequence, true
}

// HasWork reports whether another cycle would make progress without further input.
func (m *Member) HasWork() bool {
	return m.raft.HasReady() || (m.leader != nil && (len(m.leader.pendingBinds) > 0 || m.leader.isTransferDue()))
}

// Prepare delivers the messages whose sync has ended, and begins or ends a leadership.
func (m *Member) Prepare() {
	m.deliverSynced()
	m.observeRole()
	if m.leader != nil {
		m.leader.checkClock()
	}
}

// Advance sends messages, appends to the log and applies committed entries.
func (m *Member) Advance() {
	if m.leader != nil {
		m.leader.continueTransfer()
	}
	if m.raft.HasReady() {
		m.handleReady()
	}
	if m.leader != nil {
		m.leader.sendBinds()
	}
}

// Finish tells Raft that the entries that Advance applied are stored.
func (m *Member) Finish() {
	if len(m.applied) > 0 {
		for _, message := range m.applied {
			m.stepRaft(message)
		}
		m.applied = slices.Delete(m.applied, 0, len(m.applied))
		m.releaseApplied()
	}
	if m.recovery != nil {
		m.recovery.confirmIfApplied()
	}
	if m.leader != nil {
		m.machine.FinishProposals()
		m.observeRole()
	}
}

func (m *Member) handleReady() {
	ready := m.raft.Ready()
	if m.leader != nil && len(ready.ReadStates) > 0 {
		m.machine.ConfirmReads(ready.ReadStates)
	}
	var voteRequests []*raftpb.Message
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			m.appendToLog(message)
		case raftpb.MsgStorageApply:
			m.machine.ApplyEntries(message.Entries)
			m.applied = append(m.applied, message.Responses...)
		case raftpb.MsgApp:
			if (m.leader == nil || !m.leader.isCommitNotice(message)) && !m.fetcher.isPostponed(message) {
				m.leader.delayCommitIndex(message)
				m.sendRaft(message)
			}
		case raftpb.MsgPreVote:
			m.sendCommitted(keyspace.ReplicaID(message.GetTo()), message.GetIndex())
			m.sendRaft(message)
		case raftpb.MsgVote:
			// safeguard: fix-unsynced-term
			voteRequests = append(voteRequests, message)
		case raftpb.MsgSnap:
			m.sendSnapshot(keyspace.ReplicaID(message.GetTo()))
		default:
			m.sendResponse(message)
		}
	}
	// A candidate could otherwise win on its peers' votes, crash before its own
	// term is durable, and lead the same term a second time with a different log.
	m.deferUntilSynced(m.log.Append(nil, nil), voteRequests)
	m.deliverSynced()
}

func (m *Member) appendToLog(message *raftpb.Message) {
	var hardState *raftlog.HardState
	if message.Term != nil {
		hardState = &raftlog.HardState{Term: message.GetTerm(), Vote: message.GetVote(), Commit: message.GetCommit()}
	}
	sequence := m.log.Append(hardState, message.Entries)
	// Raft applies only entries that it has been told are stored. A serving leader tells it at once, so that a write which two
	// followers have synced does not wait for a third disk. Its own acknowledgement, which counts for the commit, still waits.
	responses := slices.DeleteFunc(message.Responses, func(response *raftpb.Message) bool {
		isEarly := response.GetType() == raftpb.MsgStorageAppendResp && m.leader != nil && m.leader.Phase == PhaseServing
		if isEarly {
			m.stepRaft(response)
		}
		return isEarly
	})
	m.deferUntilSynced(sequence, responses)
}

func (m *Member) deferUntilSynced(sequence raftlog.Sequence, messages []*raftpb.Message) {
	if len(messages) > 0 {
		m.unsynced = append(m.unsynced, unsyncedMessages{sequence: sequence, messages: messages})
	}
}

func (m *Member) deliverSynced() {
	count := 0
	for _, waiting := range m.unsynced {
		// safeguard: sync-before-acknowledgement
		if waiting.sequence > m.host.Conditions().SyncedSequence {
			break
		}
		count++
		for _, message := range waiting.messages {
			m.sendResponse(message)
		}
	}
	m.unsynced = slices.Delete(m.unsynced, 0, count)
}

func (m *Member) sendResponse(message *raftpb.Message) {
	switch kind := message.GetType(); {
	case message.GetTo() == uint64(m.id):
		m.stepRaft(message)
	case (kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp) && !message.GetReject():
		m.election.sendGrant(message)
	default:
		m.sendRaft(message)
	}
}

// observeRole starts and ends leaderships as Raft's term and role change.
func (m *Member) observeRole() {
	status := m.raft.BasicStatus()
	term, leaderID := status.GetTerm(), keyspace.ReplicaID(status.Lead)
	m.commitIndex = status.GetCommit()
	if term == m.term && status.RaftState == m.role && leaderID == m.leaderID {
		return
	}
	if term > m.term && status.GetVote() == uint64(m.id) {
		m.config.Counters.Elections.Add(1)
	}
	isNewLeadership := status.RaftState == raft.StateLeader && (m.leader == nil || term != m.term)
	m.term, m.role, m.leaderID = term, status.RaftState, leaderID
	if m.leader != nil && (m.role != raft.StateLeader || isNewLeadership) {
		m.leader.end()
	}
	if isNewLeadership {
		beginLeadership(m)
	}
	m.machine.RetryCalls()
}
