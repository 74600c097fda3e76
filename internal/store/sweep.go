package store

import (
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/shard"
)

const reclaimInterval = 3 * time.Second

// sweepReplicas sweeps each replica up to the watermark that it has applied (G3).
// Replicas take turns, one bounded batch each, on a single task (G6).
func (s *Store) sweepReplicas() {
	swept := map[*shard.View]hlc.Timestamp{}
	defer func() { s.sweptWatermarks = swept }()
	defer s.config.Engine.EndSweepPass()
	var pending []*shard.Status
	for _, replica := range s.registry.list() {
		status := replica.Status()
		swept[status.View] = status.Watermark
		if status.Watermark > s.sweptWatermarks[status.View] && !status.View.IsFrozen {
			pending = append(pending, status)
		}
	}
	for len(pending) > 0 && s.ctx.Err() == nil {
		status := pending[0]
		pending = pending[1:]
		if s.sweepBatch(status) {
			pending = append(pending, status)
		}
	}
}

// sweepBatch reports whether the replica may have more garbage.
func (s *Store) sweepBatch(status *shard.Status) bool {
	view := status.View
	sweep, err := s.config.Engine.PlanSweep(view.Shard, view.Span, status.Watermark, *status.Holds...)
	if !s.check(err) || sweep == nil {
		return false
	}
	isCommitted := view.RunIfValid(func() {
		removedCount, err := sweep.Commit()
		s.check(err)
		s.counters.versionsRemoved.Add(uint64(removedCount))
	})
	if !isCommitted {
		sweep.Discard()
	}
	return isCommitted
}

func (s *Store) reclaimSpace() {
	if err := s.config.Engine.ReclaimSpace(s.ctx); s.ctx.Err() == nil {
		s.check(err)
	}
}

func (s *Store) cleanValues() {
	retiredCount, err := s.config.Engine.CleanValues(s.ctx, s.config.IsDiskFull)
	s.counters.valueFilesCleaned.Add(uint64(retiredCount))
	if s.ctx.Err() == nil {
		s.check(err)
	}
}
