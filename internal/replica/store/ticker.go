package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/lease"
)

// heartbeatTimeout is the age from which a peer's newest heartbeat should have had a successor.
const heartbeatTimeout = lease.HeartbeatInterval + tickInterval

// ticker runs tick every tickInterval, or every idleWorkerTickInterval while no timeout can expire within that.
// Wake-ups are most of an idle node's CPU time.
type ticker struct {
	store   *Store
	trigger *task.Trigger
	// isRunning is set while the next tick is at most tickInterval away.
	isRunning atomic.Bool
	// busyLinkAt is the monotonic time of the last heartbeat, sent or received, of a link with short leases.
	busyLinkAt atomic.Int64

	// The remaining fields belong to tick.
	pause pauseDetector
	// tickedVersion is the peer table's version at tickedAllAt.
	tickedVersion uint64
	tickedAllAt   time.Duration
}

func (t *ticker) start() {
	if !t.isRunning.Load() && !t.isRunning.Swap(true) {
		t.trigger.Fire()
	}
}

func (t *ticker) recordHeartbeat(isBusy bool, now time.Duration) {
	if isBusy {
		t.busyLinkAt.Store(int64(now))
		t.start()
	}
}

// runTicks returns once the node is idle.
func (t *ticker) runTicks() {
	s := t.store
	for interval := idleWorkerTickInterval; s.ctx.Err() == nil; interval = tickInterval {
		t.tick(interval)
		// An event that isIdle misses then starts the next run.
		t.isRunning.Store(false)
		if t.isIdle() || t.isRunning.Swap(true) {
			return
		}
		_ = s.config.Runtime.Sleep(s.ctx, tickInterval) // The loop condition sees the cancellation.
	}
}

func (t *ticker) isIdle() bool {
	s := t.store
	now, peers := s.config.Clock.Read(), s.peers.GetView()
	isOverdue := func(node keyspace.NodeID) bool {
		peer := peers.GetPeer(node)
		return peer.PreviousEpoch != 0 || (peer.IsAlive() && now.Monotonic-peer.HeartbeatAt >= heartbeatTimeout)
	}
	return !now.IsUnverified && s.hasCaughtUp.Load() && t.pause.remainingTickCount == 0 &&
		now.Monotonic-time.Duration(t.busyLinkAt.Load()) > heartbeatTimeout &&
		!slices.ContainsFunc(s.workers, func(w *worker) bool { return !w.isIdle.Load() }) &&
		!slices.ContainsFunc(s.registry.getPeerNodes(), isOverdue)
}
