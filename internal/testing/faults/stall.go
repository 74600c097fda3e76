package faults

import (
	"context"
	"sync/atomic"
	"time"
)

// stall blocks its callers for a time. The zero value blocks none.
type stall struct{ period atomic.Pointer[stallPeriod] }

// stallPeriod's ctx is done when it expires or is replaced.
type stallPeriod struct {
	ctx    context.Context
	cancel context.CancelFunc
}

// start replaces the period in progress. A duration of 0 ends it.
func (s *stall) start(duration time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	if previous := s.period.Swap(&stallPeriod{ctx: ctx, cancel: cancel}); previous != nil {
		previous.cancel()
	}
}

func (s *stall) isActive() bool {
	period := s.period.Load()
	return period != nil && period.ctx.Err() == nil
}

// wait returns once no period is in progress, or ctx is done.
func (s *stall) wait(ctx context.Context) {
	for finished, current := (*stallPeriod)(nil), s.period.Load(); current != finished; finished, current = current, s.period.Load() {
		select {
		case <-current.ctx.Done():
		case <-ctx.Done():
		}
	}
}
