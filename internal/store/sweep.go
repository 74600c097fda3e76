package store

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/mvcc"
	"github.com/driftproof/driftproof/internal/shard"
	"github.com/driftproof/driftproof/internal/task"
)

const reclaimInterval = 3 * time.Second

// sweeper removes the garbage of the node's replicas, and returns its disk space.
type sweeper struct {
	store  *Store
	engine *mvcc.Engine
	// cleaner runs cleanValues.
	cleaner *task.Trigger
	// sweptWatermarks holds each replica's watermark at the last pass. It belongs to sweepReplicas.
	sweptWatermarks map[*shard.View]hlc.Timestamp
}

func newSweeper(store *Store) *sweeper {
	s := &sweeper{store: store, engine: store.config.Engine}
	s.cleaner = task.NewTrigger(store.tasks, s.cleanValues)
	return s
}

// sweepReplicas sweeps each replica up to the watermark that it has applied (G3).
// Replicas take turns, one bounded batch each, on a single task (G6).
func (s *sweeper) sweepReplicas() {
	swept := map[*shard.View]hlc.Timestamp{}
	defer func() { s.sweptWatermarks = swept }()
	defer s.engine.EndSweepPass()
	var pending []*shard.Status
	for _, replica := range s.store.registry.list() {
		status := replica.Status()
		swept[status.View] = status.Watermark
		if status.Watermark > s.sweptWatermarks[status.View] && !status.View.IsFrozen {
			pending = append(pending, status)
		}
	}
	for len(pending) > 0 && s.store.ctx.Err() == nil {
		status := pending[0]
		pending = pending[1:]
		if s.sweepBatch(status) {
			pending = append(pending, status)
		}
	}
}

// sweepBatch reports whether the replica may have more garbage.
func (s *sweeper) sweepBatch(status *shard.Status) bool {
	view := status.View
	sweep, err := s.engine.PlanSweep(view.Shard, view.Span, status.Watermark, *status.Holds)
	if !s.store.check(err) || sweep == nil {
		return false
	}
	removedCount, err := sweep.Commit(view.RunIfValid)
	s.store.counters.versionsRemoved.Add(uint64(removedCount))
	return s.store.check(err) && view.IsValid()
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
		IsDiskFull: config.IsDiskFull, GetDiskHeadroom: config.GetDiskHeadroom, Sleep: config.Runtime.Sleep,
	})
	s.store.counters.valueFilesCleaned.Add(uint64(retiredCount))
	if s.store.ctx.Err() == nil {
		s.store.check(err)
	}
}
