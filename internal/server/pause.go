package server

// A request that a caller has abandoned during a pause of this process is still in the socket's buffer, ahead of its cancellation.
// Unless it names its first attempt, nothing else shows that it is late. So requests wait until the node has read that far.

import (
	"context"
	"math"
	"sync/atomic"
	"time"
)

const (
	pauseCheckInterval = 200 * time.Millisecond
	// minPause is the shortest gap between two checks that counts as a pause.
	minPause = time.Second
	// resumeDelay is how long requests wait after a pause.
	resumeDelay = 250 * time.Millisecond
)

// PauseMonitor detects that the process has not run for a while.
type PauseMonitor struct {
	startedAt time.Time
	// These are durations since startedAt. A check raises delayedUntil before checkedAt.
	checkedAt, delayedUntil atomic.Int64
}

// StartPauseMonitor returns a monitor that runs until stop is closed.
func StartPauseMonitor(stop <-chan struct{}) *PauseMonitor {
	m := &PauseMonitor{startedAt: time.Now()}
	go func() {
		for ticks := time.Tick(pauseCheckInterval); ; {
			select {
			case <-stop:
				m.checkedAt.Store(math.MaxInt64)
				return
			case <-ticks:
				now := time.Since(m.startedAt)
				m.delayedUntil.Store(int64(now + m.computeDelay(now)))
				m.checkedAt.Store(int64(now))
			}
		}
	}()
	return m
}

// computeDelay also covers a request that runs before the first check after a pause.
func (m *PauseMonitor) computeDelay(now time.Duration) time.Duration {
	if now-time.Duration(m.checkedAt.Load()) >= minPause {
		return resumeDelay
	}
	return max(time.Duration(m.delayedUntil.Load())-now, 0)
}

// delayRequest returns at once unless a pause has just ended. m may be nil.
func (m *PauseMonitor) delayRequest(ctx context.Context) {
	if m == nil {
		return
	}
	if delay := m.computeDelay(time.Since(m.startedAt)); delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}
