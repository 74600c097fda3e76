package shard

import (
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Status is an immutable summary of a replica, for other tasks.
type Status struct {
	Descriptor *wire.Descriptor
	Merge      *wire.Merge
	Replica    keyspace.ReplicaID
	// Leader is 0 unless a leader is known and believed to be alive.
	Leader    keyspace.NodeID
	Term      uint64
	IsLeader  bool
	IsServing bool
	IsAwake   bool
	// HasUnloggedRestore is set until the replica has applied an entry that names its node's start on a file copy.
	HasUnloggedRestore bool
	// HasCommitted is set once the replica has applied any entry of its shard.
	HasCommitted bool
	// HasCaughtUp is set once the replica has served, or has applied what its first leader had committed.
	HasCaughtUp bool
	// Watermark is in the engine already, so a sweep may rely on it (G3).
	Watermark hlc.Timestamp
	View      *View
}

// Route returns the hint that clients get.
func (s *Status) Route() *wire.Route {
	return &wire.Route{Shard: s.Descriptor, LeaderNodeId: uint64(s.Leader), Term: s.Term}
}

// IsCopiedSoleVoter reports whether the replica, which is on node, has an unlogged restore, and its shard no other voter.
func (s *Status) IsCopiedSoleVoter(node keyspace.NodeID) bool {
	return s.HasUnloggedRestore && !hasOtherVoter(s.Descriptor, node)
}

// Status returns the state as of the last Finish. Any task may call it.
func (r *Replica) Status() *Status { return r.status.Load() }

// GetLoggedTerm returns a term at or above that of every leader whose commits the engine holds. Any task may call it.
func (r *Replica) GetLoggedTerm() uint64 { return r.log.HardState().Term }

// RetainIndex returns the highest log index that live followers no longer need. Any task may call it.
func (r *Replica) RetainIndex() uint64 { return r.retainIndex.Load() }

func (r *Replica) currentStatus() Status {
	return Status{
		Descriptor:         r.state.Shard,
		Merge:              r.state.Merge,
		Replica:            r.id,
		Leader:             r.findLiveLeader(),
		Term:               r.term,
		IsLeader:           r.leader != nil,
		IsServing:          r.leader != nil && r.leader.phase == phaseServing,
		HasCommitted:       r.state.AppliedIndex > initialIndex,
		HasCaughtUp:        r.catchUpIndex != 0 && r.state.AppliedIndex >= r.catchUpIndex,
		IsAwake:            r.isAwake,
		HasUnloggedRestore: r.findUnloggedRestoration(r.config.Node) != nil,
		Watermark:          hlc.Timestamp(r.state.Watermark),
		View:               r.view,
	}
}

func (r *Replica) publishStatus() {
	status := r.currentStatus()
	if published := r.status.Load(); published == nil || *published != status {
		r.status.Store(new(status))
	}
}

func (r *Replica) currentRoute() *wire.Route {
	status := r.currentStatus()
	return status.Route()
}

// View lets other tasks use the engine on a replica's behalf (G4). It becomes
// invalid, for good, before anything but the replica's own log changes the span's data.
type View struct {
	Shard keyspace.ShardID
	Span  keyspace.Span
	// IsFrozen forbids reads and sweeps: another shard may own the span at any moment.
	IsFrozen bool

	// watermark is raised before the engine holds any effect of the new value.
	// A read that finishes and then finds it at or below its timestamp saw no cleanup.
	watermark atomic.Uint64
	// mutex orders invalidation against RunIfValid.
	mutex     sync.Mutex
	isInvalid atomic.Bool
}

func newView(state *wire.ShardState) *View {
	view := &View{Shard: state.Shard.ID(), Span: state.Shard.Span(), IsFrozen: state.Merge.IsFrozen()}
	view.watermark.Store(state.Watermark)
	return view
}

func (v *View) invalidate() {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.isInvalid.Store(true)
}

// IsValid reports whether everything read from the engine so far belonged to this replica.
func (v *View) IsValid() bool { return !v.isInvalid.Load() }

// RunIfValid calls function while holding off invalidation, and reports whether it did.
func (v *View) RunIfValid(function func()) bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !v.IsValid() {
		return false
	}
	function()
	return true
}
