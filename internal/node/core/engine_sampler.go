package core

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/driftproof/driftproof/internal/base/task"
)

// engineSampleTimeout bounds the wait for Pebble's metrics, which block during a write of its manifest, and so on a stalled disk.
const engineSampleTimeout = time.Second

// engineSampler reads the engine's metrics on at most one task at a time.
type engineSampler struct {
	mutex sync.Mutex
	// pending is set when the read in progress ends. It is nil if there is none.
	pending    task.Signal
	lastSample pebble.Metrics
}

// readMetrics returns the result of read or, after engineSampleTimeout, the last sample, which is initially zero.
func (s *engineSampler) readMetrics(runtime task.Runtime, tasks *supervisor, read func() *pebble.Metrics) *pebble.Metrics {
	ctx, cancel := runtime.WithTimeout(tasks.ctx, engineSampleTimeout)
	defer cancel()
	_ = s.startRead(runtime, tasks.group, read).Wait(ctx) // A timeout leaves lastSample unchanged.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.lastSample)
}

// startRead returns the signal of the read in progress, after starting one if necessary.
func (s *engineSampler) startRead(runtime task.Runtime, group *task.Group, read func() *pebble.Metrics) task.Signal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.pending == nil {
		s.pending = runtime.NewSignal()
		group.Go(func() {
			sample := read()
			s.mutex.Lock()
			finished := s.pending
			s.lastSample, s.pending = *sample, nil
			s.mutex.Unlock()
			finished.Set()
		})
	}
	return s.pending
}
