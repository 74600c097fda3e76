package store

import (
	"sync/atomic"
	"time"
)

// maxPauseDebt bounds the delay that a worker postpones. Committed entries are applied even during a pause, so only blocking slows a long backlog.
const maxPauseDebt = 200 * time.Millisecond

// writePause holds a worker's new writes and appends while the engine's flushes or compactions are behind. Reads continue meanwhile.
type writePause struct {
	// until and debt belong to the cycle. debt is the delay of the batches since the last cycle that took writes.
	until, debt time.Duration
	// hasTimer is set while a task waits to end the pause.
	hasTimer atomic.Bool
}

func (w *worker) isPaused() bool { return w.conditions.Now.Monotonic < w.pause.until }

// scheduleDeferredWrites requests the cycle that may take the deferred writes and appends.
func (w *worker) scheduleDeferredWrites() {
	switch s, until := w.store, w.pause.until; {
	case !w.messages.hasDeferred() && len(w.deferredWrites) == 0:
	case !w.isPaused():
		w.trigger.Fire()
	case !w.pause.hasTimer.Swap(true):
		s.tasks.Go(func() {
			_ = s.config.Runtime.Sleep(s.ctx, until-s.ReadMonotonic()) // The next cycle sees a cancellation.
			w.pause.hasTimer.Store(false)
			w.trigger.Fire()
		})
	}
}

// delayWrites ends a cycle whose batch has delay. Only a cycle that took writes starts a pause, so that those cannot starve.
func (w *worker) delayWrites(delay time.Duration) {
	s, pause := w.store, &w.pause
	pause.debt += delay
	if excess := pause.debt - maxPauseDebt; excess > 0 {
		_ = s.config.Runtime.Sleep(s.ctx, excess) // The next cycle sees a cancellation.
		pause.debt = maxPauseDebt
	}
	if w.takesWrites && pause.debt > 0 {
		pause.until, pause.debt = s.ReadMonotonic()+pause.debt, 0
	}
}
