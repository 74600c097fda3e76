package workload

import (
	"sync"
	"time"
)

// slowCallLatency is above the latency at which placement counts a node as congested.
const slowCallLatency = 150 * time.Millisecond

// window limits the concurrent calls to one destination by additive increase and multiplicative decrease. Without it, all
// calls of all processes queue at the slowest node, which then spends its time refusing them.
type window struct {
	mutex    sync.Mutex
	hasSpace sync.Cond
	// size >= 1. A call starts only while activeCount < size.
	size        float64
	activeCount int
	decreasedAt time.Time
}

func newWindow() *window {
	w := &window{size: 2}
	w.hasSpace.L = &w.mutex
	return w
}

// acquire waits for the end of an active call if there is no space, and returns the argument of release.
func (w *window) acquire() (startedAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for float64(w.activeCount) >= w.size {
		w.hasSpace.Wait()
	}
	if w.activeCount++; float64(w.activeCount) < w.size {
		w.hasSpace.Signal()
	}
	return time.Now()
}

func (w *window) release(startedAt time.Time) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now := time.Now(); now.Sub(startedAt) < slowCallLatency {
		w.size += 1 / w.size
	} else if !startedAt.Before(w.decreasedAt) {
		w.size, w.decreasedAt = max(w.size/2, 1), now
	}
	w.activeCount--
	w.hasSpace.Signal()
}
