package consensus

import (
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// Member is one replica's part in its shard's consensus. It routes input to the state machines below.
type Member struct {
	peers
	config  *Config
	machine StateMachine
	logger  *slog.Logger
	raft    *raft.RawNode
	log     Log

	// term, commitIndex, role and leaderID mirror Raft as of the last observeRole.
	term, commitIndex uint64
	role              raft.StateType
	leaderID          keyspace.ReplicaID
	// isActive is set permanently once B4 and R2 let the member exchange Raft messages.
	isActive       bool
	isRemovalKnown bool
	// catchUpIndex is the commit index of the first leader that this member followed, or was; 0 before.
	catchUpIndex uint64

	// leader is non-nil exactly while role is StateLeader.
	leader   *Leader
	election election
	binding  binding
	fetcher  fetcher
	// recovery is nil once the member is confirmed.
	recovery *recovery

	// unsynced holds messages that wait for the log, in sequence order.
	unsynced []unsyncedMessages
	// applied holds Raft's acknowledgements of the entries that this cycle applied.
	applied []*raftpb.Message
	// snapshotTargets are the members that a snapshot is being sent to.
	snapshotTargets     []keyspace.ReplicaID
	nextExcludedQueryAt time.Duration
	// retainIndex is the lowest log index that a live follower still needs, less one.
	retainIndex atomic.Uint64
}

// Open starts the member of config.Node in the shard that state describes. promise is the node's for that shard.
func Open(config *Config, host Host, machine StateMachine, state *wire.ShardState, log Log, promise *Promise) (*Member, error) {
	m := &Member{
		peers:  peers{host: host, id: state.Shard.FindByNode(config.Node).ID(), state: state},
		config: config, machine: machine, logger: config.Logger.With("shard", state.Shard.ShardId), log: log,
	}
	m.election, m.binding, m.recovery = election{member: m}, binding{member: m, Promise: promise}, &recovery{member: m}
	m.retainIndex.Store(math.MaxUint64)
	alignLog(log, state)
	return m, m.startRaft()
}

// ID returns the member's Raft ID.
func (m *Member) ID() keyspace.ReplicaID { return m.id }

// Status is a comparable summary of a member.
type Status struct {
	// Leader is 0 unless a leader is known and considered alive.
	Leader                        keyspace.NodeID
	Term                          uint64
	IsLeader, IsServing, IsActive bool
	// HasCaughtUp is set once the member has served, or has applied what its first leader had committed.
	HasCaughtUp  bool
	HasMetLeader bool
	// Recovery is nil once the member is confirmed.
	Recovery *RecoveryStatus
}

// GetStatus returns the present summary.
func (m *Member) GetStatus() Status {
	status := Status{
		Term: m.term, IsLeader: m.leader != nil, IsServing: m.leader != nil && m.leader.Phase == PhaseServing,
		HasMetLeader: m.election.leaderNode != 0, IsActive: m.isActive, HasCaughtUp: m.catchUpIndex != 0 && m.state.AppliedIndex >= m.catchUpIndex,
	}
	if m.recovery != nil {
		status.Recovery = m.recovery.getStatus()
	}
	if m.leader != nil {
		status.Leader = m.config.Node
	} else if m.election.isLeaderAlive() {
		status.Leader = m.election.leaderNode
	}
	return status
}

// IsConfirmed reports whether the member holds everything that its node may have acknowledged (R3).
func (m *Member) IsConfirmed() bool { return m.activate() && m.recovery == nil }

// IsRemovalKnown reports whether the member has learned of its removal from outside its own log.
func (m *Member) IsRemovalKnown() bool { return m.isRemovalKnown }

// MarkRemoved records that the shard has committed the member's removal.
func (m *Member) MarkRemoved() { m.isRemovalKnown = true }

// HasUnappliedEntries reports whether the member knows of a committed entry that it has not applied, as after a restart.
func (m *Member) HasUnappliedEntries() bool {
	return m.raft.BasicStatus().GetCommit() > m.state.AppliedIndex
}

// activate reports whether the member may exchange Raft messages.
func (m *Member) activate() bool {
	// safeguard: restart-recovery
	if m.recovery != nil && m.host.IsSpanConfirmed(m.state.Shard.Span()) {
		m.recovery = nil
	}
	// safeguard: B4-no-vote-after-restart
	if !m.isActive && !m.host.Conditions().WaitsForLeases && (m.recovery == nil || m.recovery.isBounded()) {
		m.isActive = true
		m.election.scheduleFirstCampaign()
	}
	return m.isActive
}

// Tick runs the timers of a member that does not lead. It reports whether the member is active.
func (m *Member) Tick() bool {
	m.activate()
	if m.recovery != nil {
		m.recovery.tick()
	}
	if m.activate() && m.leader == nil {
		m.election.tick()
	}
	return m.isActive
}

// IsIdle reports whether the member needs no tick until it gets input, or its node's Conditions change in more than time and grants.
func (m *Member) IsIdle() bool {
	switch {
	case m.recovery != nil:
		return false
	case m.leader != nil:
		return m.leader.isIdle()
	}
	return m.election.deferredVote == nil && m.binding.isBound() && m.election.isLeaderAlive()
}

// Step handles a message from a member on node from.
func (m *Member) Step(from keyspace.NodeID, message Message) {
	reply := func(control *wire.ReplicaMessage) {
		m.host.SendMessage(from, m.state.Shard.ID(), message.MakeReply(control))
	}
	control, peers := message.Control, m.host.Conditions().Peers
	switch {
	case control.GetRemoved() != nil:
		m.MarkRemoved()
	case control.GetRolledBack() != nil:
		if lease.BootID(control.RolledBack.BootId) == peers.Runs.GetBoot() {
			m.host.Fail(fmt.Errorf("%w: shard %d has recorded a run of it that is not in its history", ErrRolledBack, m.state.Shard.ShardId))
		}
	case m.state.Shard.HasRemoved(message.From()) && control.GetRelease() == nil:
		reply(&wire.ReplicaMessage{Removed: &wire.Removed{}})
	case lacksRecordedRun(m.state, from, peers.GetPeer(from).Runs):
		reply(&wire.ReplicaMessage{RolledBack: &wire.RolledBack{BootId: uint64(peers.GetPeer(from).Boot)}})
	default:
		m.recordSender(message.From(), from)
		m.dispatch(from, message)
	}
}

// dispatch handles the messages of recovery and snapshots in any state, because they promise nothing.
func (m *Member) dispatch(from keyspace.NodeID, message Message) {
	switch control, sender := message.Control, message.From(); {
	case control.GetRecoveryQuery() != nil:
		answerRecoveryQuery(m.host, m.state.Shard.ID(), from, message, m.describeLog)
	case control.GetRecoveryAnswer() != nil:
		if m.recovery != nil {
			m.recovery.receiveAnswer(from, sender, control.RecoveryAnswer)
		}
		m.sendMissingReplica(from, sender, control.RecoveryAnswer)
	case control.GetSnapshotRequest() != nil:
		m.sendSnapshot(sender)
	// An excluded node that was only paused is still bound. A release promises nothing that a checkpoint would have to hold.
	case control.GetInquiry() != nil && m.isExcluded(from) && m.leader == nil && m.activate():
		m.host.SendMessage(from, m.state.Shard.ID(), message.MakeReply(m.binding.MakeRelease(control.Inquiry.BoundTerm)))
	// safeguard: R1-no-acknowledgement
	case !m.activate() || m.isExcluded(from):
	case control == nil:
		if m.admitRaftMessage(from, message.Raft) {
			m.stepRaft(message.Raft)
		}
	case control.Vote != nil:
		m.election.receiveVote(sender, control.Vote)
	case control.Bind != nil:
		m.binding.receiveBind(from, sender, control.Bind)
	case control.Bound != nil && m.leader != nil:
		m.leader.receiveBound(sender, control.Bound)
	case control.Release != nil:
		m.binding.receiveRelease(from, control.Release)
	case control.Inquiry != nil:
		m.binding.receiveInquiry(sender, control.Inquiry)
	case control.Committed != nil:
		m.receiveCommitted(sender, control.Committed)
	}
}

// admitRaftMessage reports whether Raft should see message.
func (m *Member) admitRaftMessage(from keyspace.NodeID, message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		m.election.recordLeader(from, message.GetTerm())
		if m.catchUpIndex == 0 && message.GetType() == raftpb.MsgApp { // A binding outlasts a snapshot, so a busy leader sends no new one.
			m.catchUpIndex = message.GetCommit()
		}
		// Entries for a stalled disk would only accumulate in memory.
		return len(message.Entries) == 0 || !m.isDiskStalled()
		// safeguard: B3-no-vote-while-bound
	case raftpb.MsgPreVote, raftpb.MsgVote:
		m.sendCommitted(keyspace.ReplicaID(message.GetFrom()), message.GetIndex())
		return m.election.admitVoteRequest(from, message)
	case raftpb.MsgVoteResp:
		return message.GetReject()
	case raftpb.MsgTimeoutNow:
		m.election.postponeCampaign()
		return m.election.mayCampaign()
	case raftpb.MsgPreVoteResp:
		return !m.binding.isBound()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if m.leader != nil {
			m.leader.recordResponse(message)
		}
		return true
	default:
		return false
	}
}

// stepRaft ignores Raft's only error here, a response from a replica that is no longer a member.
func (m *Member) stepRaft(message *raftpb.Message) { _ = m.raft.Step(message) }
