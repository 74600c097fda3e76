package shard

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/raftlog"
	"github.com/driftproof/driftproof/internal/wire"
)

// A new shard's log starts after this entry, so that a replica without state always needs a snapshot.
const (
	initialIndex = 10
	initialTerm  = 5
)

// NewState returns the state that every founding replica of a shard starts from.
func NewState(descriptor *wire.Descriptor) *wire.ShardState {
	return &wire.ShardState{Shard: descriptor, AppliedIndex: initialIndex, AppliedTerm: initialTerm}
}

// RaiseTerm returns hardState with at least the term that a replica needs to hold entries of state.
func RaiseTerm(hardState raftlog.HardState, state *wire.ShardState) raftlog.HardState {
	if term := max(state.AppliedTerm, state.MinTerm); hardState.Term < term {
		hardState.Term, hardState.Vote = term, 0
	}
	return hardState
}

// alignLog makes the log continue the engine's state. They differ in a new
// shard and after a snapshot: the engine changes first, and a crash may come between.
func (r *Replica) alignLog() {
	hardState := RaiseTerm(r.log.HardState(), r.state)
	if r.hasEntry(r.state.AppliedIndex, r.state.AppliedTerm) {
		if hardState != r.log.HardState() {
			r.log.Append(&hardState, nil)
		}
		return
	}
	hardState.Commit = r.state.AppliedIndex
	r.log.Reset(r.state.AppliedIndex, r.state.AppliedTerm, hardState)
}

func (r *Replica) hasEntry(index, term uint64) bool {
	storedTerm, err := r.log.Term(index)
	return err == nil && storedTerm == term
}

// NeedsSnapshot reports whether only a snapshot can bring the replica to state, which is committed.
// If the log holds state's last entry, replacing the log could drop later entries that it has acknowledged.
func (r *Replica) NeedsSnapshot(state *wire.ShardState) bool {
	return state.AppliedIndex > r.raft.BasicStatus().GetCommit() && !r.hasEntry(state.AppliedIndex, state.AppliedTerm)
}

// sendSnapshot needs no leadership: committed state is safe to install from any replica.
// After a split, the only replica with state may be unable to win an election until it has shared it.
func (r *Replica) sendSnapshot(to keyspace.ReplicaID) {
	if member := r.state.Shard.FindByID(to); member != nil && !slices.Contains(r.snapshotTargets, to) {
		r.snapshotTargets = append(r.snapshotTargets, to)
		r.host.SendSnapshot(r, member)
	}
}

// ReportSnapshot ends a transfer that Host.SendSnapshot started. Raft ignores it unless it waits for one.
func (r *Replica) ReportSnapshot(to *wire.Replica, succeeded bool) {
	r.snapshotTargets = slices.DeleteFunc(r.snapshotTargets, func(id keyspace.ReplicaID) bool { return id == to.ID() })
	if r.leader != nil && succeeded {
		r.leader.nextSyncAt = 0
	}
	status := raft.SnapshotFailure
	if succeeded {
		status = raft.SnapshotFinish
	}
	r.raft.ReportSnapshot(to.ReplicaId, status)
}

// storage implements raft.Storage.
type storage struct {
	*raftlog.Group
	replica *Replica
}

// InitialState raises the commit index, which is written lazily, to the applied index (S5).
func (s storage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	stored, state := s.HardState(), s.replica.state
	hardState := &raftpb.HardState{Term: &stored.Term, Vote: &stored.Vote, Commit: new(max(stored.Commit, state.AppliedIndex))}
	return hardState, makeConfState(state.Shard), nil
}

// Snapshot returns only metadata. The transfer reads its own, possibly newer, state from the engine.
func (s storage) Snapshot() (*raftpb.Snapshot, error) {
	state := s.replica.state
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: new(state.AppliedIndex), Term: new(state.AppliedTerm), ConfState: makeConfState(state.Shard),
	}}, nil
}

// raftLogger drops Raft's narration, which a node with thousands of replicas cannot afford.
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
