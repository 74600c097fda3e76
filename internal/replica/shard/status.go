package shard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// Status is an immutable summary of a replica, for other tasks.
type Status struct {
	consensus.Status
	Descriptor *wire.Descriptor
	Merge      *wire.Merge
	Replica    keyspace.ReplicaID
	// HasCommitted is set once the replica has applied any entry of its shard.
	HasCommitted bool
	// Watermark and Holds are in the engine already, so a sweep may rely on them (G3). Both are from SafePointVersion.
	Watermark        hlc.Timestamp
	Holds            *mvcc.Holds
	SafePointVersion uint64
	View             *View
	heldFences       *[]*wire.Fence
	// HasLearnerSnapshot is set on a leader whose newest learner has its snapshot. That learner lacks LearnerLag applied entries.
	HasLearnerSnapshot bool
	LearnerLag         uint64
	// LearnerProblem is that of wire.ShardReport.
	LearnerProblem *wire.LearnerProblem
	// HasGarbage is set if a higher watermark would free something.
	HasGarbage bool
	// IsWatermarkEarly is that of wire.ShardState.
	IsWatermarkEarly bool
	// ImplicitWatermarkAt is the monotonic time from which an idle leader reports Host.GetWatermarkLimit.
	ImplicitWatermarkAt time.Duration
}

// Route returns the hint that clients get.
func (s *Status) Route() *wire.Route {
	return &wire.Route{Shard: s.Descriptor, LeaderNodeId: uint64(s.Leader), Term: s.Term}
}

// Status returns the state as of the last Finish. Any task may call it.
func (r *Replica) Status() *Status { return r.status.Load() }

// GetLoggedTerm returns a term at or above that of every leader whose commits the engine holds. Any task may call it.
func (r *Replica) GetLoggedTerm() uint64 { return r.log.HardState().Term }

func (r *Replica) makeStatus() Status {
	status := Status{
		Status: r.Member.GetStatus(), Descriptor: r.state.Shard, Merge: r.state.Merge, Replica: r.Member.ID(),
		Holds: r.view.holds.Load(), SafePointVersion: r.state.SafePointVersion, heldFences: r.heldFences,
		HasCommitted: consensus.HasAppliedEntry(r.state), Watermark: hlc.Timestamp(r.state.Watermark), View: r.view,
		HasGarbage: r.hasGarbage(), IsWatermarkEarly: r.state.IsWatermarkEarly, ImplicitWatermarkAt: r.cleanup.nextAt + implicitDelay,
	}
	if learner := r.state.Shard.FindNewestLearner(); learner != nil && r.leader != nil {
		if status.LearnerLag, status.HasLearnerSnapshot = r.leader.MeasureLag(learner); !status.HasLearnerSnapshot {
			status.LearnerProblem = r.findLearnerProblem(learner)
		}
	}
	return status
}

func (r *Replica) publishStatus() {
	status := r.makeStatus()
	if published := r.status.Load(); published == nil || *published != status {
		r.status.Store(new(status))
	}
}

func (r *Replica) makeRoute() *wire.Route {
	status := r.makeStatus()
	return status.Route()
}

// View lets other tasks use the engine on a replica's behalf (G4). It becomes
// permanently invalid before anything but the replica's own log changes the span's data.
type View struct {
	Shard keyspace.ShardID
	Span  keyspace.Span
	// IsFrozen forbids reads and sweeps: another shard may own the span at any moment.
	IsFrozen bool

	// watermark is raised before the engine holds any effect of the new value.
	// A read that finishes and then finds it at or below its timestamp saw no cleanup.
	watermark atomic.Uint64
	// holds is stored before watermark and loaded after it, so it lacks no hold below the loaded watermark.
	holds atomic.Pointer[mvcc.Holds]
	// checksumFloor is at or above each fence whose tenant was purged before the watermark passed it. It is raised
	// like watermark. A checksum below it would include that tenant on some replicas only.
	checksumFloor atomic.Uint64
	// mutex orders invalidation against RunIfValid.
	mutex     sync.Mutex
	isInvalid atomic.Bool
}

func newView(state *wire.ShardState, holds mvcc.Holds) *View {
	view := &View{Shard: state.Shard.ID(), Span: state.Shard.Span(), IsFrozen: state.Merge.IsFrozen()}
	view.holds.Store(&holds)
	view.watermark.Store(state.Watermark)
	return view
}

func (v *View) getHolds() mvcc.Holds {
	if holds := v.holds.Load(); holds != nil {
		return *holds
	}
	return nil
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
