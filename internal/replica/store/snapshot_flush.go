package store

import (
	"context"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/task"
)

// Each flush deepens level 0, so the interval between those of a series grows by flushIntervalFactor. A few snapshots hardly wait.
const minFlushInterval, maxFlushInterval, flushIntervalFactor = 8 * time.Millisecond, 512 * time.Millisecond, 4

// snapshotFlusher gives all installations that wait one flush. It is safe for concurrent use.
type snapshotFlusher struct {
	store   *Store
	trigger *task.Trigger
	mutex   sync.Mutex
	// next has not started. It is nil while no installation waits for it.
	next *sharedFlush
	// These belong to runFlush. interval has followed the flush that ended at flushedAt.
	interval, flushedAt time.Duration
}

type sharedFlush struct {
	finished task.Signal
	err      error
}

func newSnapshotFlusher(s *Store) *snapshotFlusher {
	f := &snapshotFlusher{store: s}
	f.trigger = task.NewTrigger(s.tasks, f.runFlush)
	return f
}

// waitForFlush is Engine.Flush for one of the store's tasks.
func (f *snapshotFlusher) waitForFlush() error {
	f.mutex.Lock()
	isNew := f.next == nil
	if isNew {
		f.next = &sharedFlush{finished: f.store.config.Runtime.NewSignal()}
	}
	flush := f.next
	f.mutex.Unlock()
	if isNew {
		f.trigger.Fire()
	}
	_ = flush.finished.Wait(context.Background()) // A stopping store still flushes, without the delays.
	return flush.err
}

func (f *snapshotFlusher) runFlush() {
	s := f.store
	if s.ReadMonotonic()-f.flushedAt > 2*maxFlushInterval {
		f.interval = 0
	}
	s.waitForEngine(s.delaysRequests)
	f.mutex.Lock()
	flush := f.next
	f.next = nil
	f.mutex.Unlock()
	flush.err = s.config.Engine.Flush()
	flush.finished.Set()
	// Before that version no answer lets a sender start more transfers meanwhile, so an interval would only delay them.
	if !s.config.VersionGate.IsActive(clusterversion.Guarded) {
		return
	}
	f.interval, f.flushedAt = min(max(flushIntervalFactor*f.interval, minFlushInterval), maxFlushInterval), s.ReadMonotonic()
	_ = s.config.Runtime.Sleep(s.ctx, f.interval)
}

// delaysRequests reports whether requests are in progress while writes pause for compactions.
func (s *Store) delaysRequests() bool { return s.DelaysWrites() && s.scheduler.CountRequests() > 0 }

// waitForEngine delays a snapshot while isBehind, for at most maxCompactionWait.
func (s *Store) waitForEngine(isBehind func() bool) {
	for deadline := s.ReadMonotonic() + maxCompactionWait; isBehind() && s.ReadMonotonic() < deadline; {
		if s.config.Runtime.Sleep(s.ctx, snapshotRetryDelay) != nil {
			return
		}
	}
}
