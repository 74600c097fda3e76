package store

import (
	"errors"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/shard"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
)

const reclaimInterval = 3 * time.Second

// sweeper removes the garbage of the node's replicas, and returns its disk space.
type sweeper struct {
	store  *Store
	engine *mvcc.Engine
	// cleaner runs cleanValues.
	cleaner *task.Trigger
	// sweptStatuses holds each replica's status at the last pass. It belongs to sweepReplicas.
	sweptStatuses map[*shard.View]*shard.Status
}

func newSweeper(store *Store) *sweeper {
	s := &sweeper{store: store, engine: store.config.Engine}
	s.cleaner = task.NewTrigger(store.tasks, s.cleanValues)
	return s
}

// replicaSweep is the work of one pass for one replica.
type replicaSweep struct {
	status *shard.Status
	// revisits follow the sweep of the changed keys, which hasChangedKeys marks as pending.
	revisits       []*mvcc.Revisit
	hasChangedKeys bool
}

// sweepReplicas sweeps each replica up to the watermark that it has applied (G3).
// Replicas take turns, one bounded batch each, on a single task (G6).
func (s *sweeper) sweepReplicas() {
	swept := map[*shard.View]*shard.Status{}
	defer s.engine.EndSweepPass()
	var pending []*replicaSweep
	now := s.store.config.Runtime.Now()
	for _, replica := range s.store.registry.list() {
		status := replica.Status()
		if status.Watermark == 0 || status.IsWatermarkEarly || status.View.IsFrozen {
			continue
		}
		swept[status.View] = status
		work := replicaSweep{status: status, revisits: status.ListRevisits(s.sweptStatuses[status.View])}
		work.hasChangedKeys = s.engine.IsSweepDue(status.View.Shard, status.Watermark, *status.Holds, now)
		if work.hasChangedKeys || len(work.revisits) > 0 {
			pending = append(pending, new(work))
		}
	}
	s.sweptStatuses = swept
	for len(pending) > 0 && s.store.ctx.Err() == nil {
		work := pending[0]
		pending = pending[1:]
		if s.sweepBatch(work) {
			pending = append(pending, work)
		}
	}
}

// sweepBatch reports whether the replica may have more garbage.
func (s *sweeper) sweepBatch(work *replicaSweep) bool {
	view := work.status.View
	sweep, err := s.planBatch(work)
	if errors.Is(err, diskspace.ErrNoSpace) {
		delete(s.sweptStatuses, view) // The next pass tries again.
		return false
	}
	if !s.store.check(err) || sweep == nil {
		return false
	}
	removedCount, err := sweep.Commit(view.RunIfValid)
	s.store.counters.versionsRemoved.Add(uint64(removedCount))
	return s.store.check(err) && view.IsValid()
}

// planBatch returns nil once work is complete.
func (s *sweeper) planBatch(work *replicaSweep) (sweep *mvcc.Sweep, err error) {
	status := work.status
	// safeguard: G3-held-version
	view, holds := status.View, *status.Holds
	if work.hasChangedKeys {
		if sweep, err = s.engine.PlanSweep(view.Shard, view.Span, status.Watermark, holds); sweep != nil || err != nil {
			return sweep, err
		}
		work.hasChangedKeys = false
	}
	if len(work.revisits) == 0 {
		return nil, nil
	}
	if sweep, work.revisits[0], err = s.engine.PlanRevisit(view.Shard, view.Span, status.Watermark, holds, work.revisits[0]); work.revisits[0] == nil {
		work.revisits = work.revisits[1:]
	}
	return sweep, err
}

func (s *sweeper) reclaimSpace() {
	if err := s.engine.ReclaimSpace(s.store.ctx); s.store.ctx.Err() == nil {
		s.store.check(err)
	}
}

func (s *sweeper) scheduleCleaning() {
	if s.engine.GetValueFiles().Size() > 0 {
		s.cleaner.Fire()
	}
}

func (s *sweeper) cleanValues() {
	config := &s.store.config
	retiredCount, err := s.engine.CleanValues(s.store.ctx, mvcc.CleanerHost{
		IsDiskFull: config.Space.IsFull, Sleep: config.Runtime.Sleep,
		GetDiskHeadroom: func() uint64 { return config.Space.GetUsage().GetFreeBytes(diskspace.Optional) },
	})
	s.store.counters.valueFilesCleaned.Add(uint64(retiredCount))
	if s.store.ctx.Err() == nil {
		s.store.check(err)
	}
}
