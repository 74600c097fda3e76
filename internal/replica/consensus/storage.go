package consensus

import (
	"fmt"
	"log/slog"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxMessageBytes  = 1 << 20
	maxInflightBytes = 8 << 20
	maxApplyBytes    = 8 << 20
)

// A new shard's log starts after this entry, so that a replica without state always needs a snapshot.
const (
	initialIndex = 10
	initialTerm  = 5
)

// Log is one member's Raft log: the methods of raftlog.Group.
type Log interface {
	Append(state *raftlog.HardState, entries []*raftpb.Entry) raftlog.Sequence
	Reset(index, term uint64, state raftlog.HardState) raftlog.Sequence
	Release(index uint64)
	IsEvicted(index uint64) bool
	HardState() raftlog.HardState
	Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error)
	Term(index uint64) (uint64, error)
	FirstIndex() (uint64, error)
	LastIndex() (uint64, error)
}

// NewState returns the state that every founding replica of a shard starts from.
func NewState(descriptor *wire.Descriptor) *wire.ShardState {
	return &wire.ShardState{Shard: descriptor, AppliedIndex: initialIndex, AppliedTerm: initialTerm}
}

// HasAppliedEntry reports whether state is beyond NewState.
func HasAppliedEntry(state *wire.ShardState) bool { return state.AppliedIndex > initialIndex }

// RaiseTerm returns hardState with at least the term that a replica needs to hold entries of state.
func RaiseTerm(hardState raftlog.HardState, state *wire.ShardState) raftlog.HardState {
	if term := max(state.AppliedTerm, state.MinTerm); hardState.Term < term {
		hardState.Term, hardState.Vote = term, 0
	}
	return hardState
}

// HasEntry reports whether log holds the entry, or starts right after it.
func HasEntry(log Log, index, term uint64) bool {
	storedTerm, err := log.Term(index)
	return err == nil && storedTerm == term
}

func getEntryID(log Log, index uint64) *wire.EntryID {
	term, _ := log.Term(index)
	return &wire.EntryID{Index: index, Term: term}
}

// GetLastEntry returns the entry that log ends with, or starts after.
func GetLastEntry(log Log) *wire.EntryID {
	index, _ := log.LastIndex()
	return getEntryID(log, index)
}

// alignLog makes the log continue the applied state. They differ in a new
// shard and after a snapshot: the state changes first, and a crash may come between.
func alignLog(log Log, state *wire.ShardState) {
	hardState := RaiseTerm(log.HardState(), state)
	if HasEntry(log, state.AppliedIndex, state.AppliedTerm) {
		log.Append(&hardState, nil)
		return
	}
	hardState.Commit = state.AppliedIndex
	log.Reset(state.AppliedIndex, state.AppliedTerm, hardState)
}

// startRaft reads the log's hard state. A member that is not active yet may call it again, outside Advance and Finish.
func (m *Member) startRaft() error {
	node, err := raft.NewRawNode(&raft.Config{
		ID: uint64(m.id),
		// Only leaders tick, for heartbeats. Elections are timed in election.go, from a source that can be seeded.
		HeartbeatTick:             1,
		ElectionTick:              math.MaxInt32 / 2,
		Storage:                   storage{Log: m.log, member: m},
		Applied:                   m.state.AppliedIndex,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxMessageBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          maxInflightBytes,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    raftLogger{m.logger},
	})
	if err != nil {
		return fmt.Errorf("start Raft for shard %d: %w", m.state.Shard.ShardId, err)
	}
	m.raft, m.term = node, m.log.HardState().Term
	return nil
}

// NeedsSnapshot reports whether only a snapshot can bring the member to state, which is committed.
// If the log holds state's last entry, replacing the log could drop later entries that it has acknowledged.
func (m *Member) NeedsSnapshot(state *wire.ShardState) bool {
	return state.AppliedIndex > m.raft.BasicStatus().GetCommit() && !HasEntry(m.log, state.AppliedIndex, state.AppliedTerm)
}

// sendSnapshot needs no leadership: committed state is safe to install from any replica.
// After a split, the only replica with state may be unable to win an election until it has shared it.
func (m *Member) sendSnapshot(to keyspace.ReplicaID) {
	if member := m.state.Shard.FindByID(to); member != nil && !slices.Contains(m.snapshotTargets, to) {
		m.snapshotTargets = append(m.snapshotTargets, to)
		m.machine.SendSnapshot(member)
	}
}

// ReportSnapshot ends a transfer that StateMachine.SendSnapshot started. Raft ignores it unless it waits for one.
func (m *Member) ReportSnapshot(to *wire.Replica, succeeded bool) {
	m.snapshotTargets = slices.DeleteFunc(m.snapshotTargets, func(id keyspace.ReplicaID) bool { return id == to.ID() })
	if m.leader != nil && succeeded {
		m.leader.ScheduleSync()
	}
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	m.raft.ReportSnapshot(to.ReplicaId, status)
}

// storage implements raft.Storage.
type storage struct {
	Log
	member *Member
}

func (s storage) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	return s.member.readEntries(low, high, maxBytes)
}

// InitialState raises the commit index, which is written lazily, to the applied index (S5).
func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored := s.HardState()
	hardState := &raftpb.HardState{Term: &stored.Term, Vote: &stored.Vote, Commit: new(max(stored.Commit, s.member.state.AppliedIndex))}
	return hardState, makeConfState(s.member.state.Shard), nil
}

// Snapshot returns only metadata. The transfer reads its own, possibly newer, state from the engine.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(s.member.state.AppliedIndex), Term: new(s.member.state.AppliedTerm), ConfState: makeConfState(s.member.state.Shard),
	}}, nil
}

// raftLogger drops Raft's debug and info messages, which are too many with thousands of replicas.
type raftLogger struct{ logger *slog.Logger }

func (raftLogger) Debug(...any)                       {}
func (raftLogger) Debugf(string, ...any)              {}
func (raftLogger) Info(...any)                        {}
func (raftLogger) Infof(string, ...any)               {}
func (l raftLogger) Warning(values ...any)            { l.logger.Debug(fmt.Sprint(values...)) }
func (l raftLogger) Warningf(format string, v ...any) { l.Warning(fmt.Sprintf(format, v...)) }
func (l raftLogger) Error(values ...any)              { l.logger.Error(fmt.Sprint(values...)) }
func (l raftLogger) Errorf(format string, v ...any)   { l.Error(fmt.Sprintf(format, v...)) }
func (l raftLogger) Fatal(values ...any)              { l.Panic(values...) }
func (l raftLogger) Fatalf(format string, v ...any)   { l.Panicf(format, v...) }
func (l raftLogger) Panicf(format string, v ...any)   { l.Panic(fmt.Sprintf(format, v...)) }

func (l raftLogger) Panic(values ...any) {
	l.Error(values...)
	panic(fmt.Sprint(values...))
}
