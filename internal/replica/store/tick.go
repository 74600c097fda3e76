package store

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/replica/consensus"
	"github.com/driftproof/driftproof/internal/replica/lease"
)

const (
	// tickInterval is the resolution of deadlines and election timers.
	tickInterval = lease.RenewalInterval
	// idleTickInterval is the longest time between two ticks of an idle replica.
	idleTickInterval = 2 * time.Second
	// idleWorkerTickInterval is how often a worker whose replicas are all idle looks at the node's conditions.
	idleWorkerTickInterval = 100 * time.Millisecond
	// workerStallTimeout is how long one cycle may take, for example in a write stall of the engine, before the node goes silent.
	workerStallTimeout = 3 * time.Second
)

// tick was due at most interval after the previous one.
func (t *ticker) tick(interval time.Duration) {
	s := t.store
	s.tickClock()
	now := s.config.Clock.Read()
	s.syncer.recordTick(now.Monotonic)
	s.tickReads(now.Monotonic)
	// safeguard: fix-own-pause
	if t.pause.recordTick(now.Monotonic, interval) {
		for _, node := range s.peers.EndSilentEpochs(now) {
			if slices.Contains(s.registry.getPeerNodes(), node) { // A node that no longer shares a shard is silent on purpose.
				s.counters.peerTimeouts.Add(1)
			}
		}
	}
	for _, node := range s.peers.ListDueRenewals(now) {
		s.heartbeats.sendHeartbeat(node, heartbeatReply)
	}
	s.tickHealth(now, interval)
	s.safePoints.advance(now.Monotonic)
	version := s.peers.GetView().Version
	isDue := version != t.tickedVersion || now.Monotonic-t.tickedAllAt >= idleWorkerTickInterval
	if isDue {
		t.tickedVersion, t.tickedAllAt = version, now.Monotonic
	}
	for _, w := range s.workers {
		if isDue || !w.isIdle.Load() {
			w.requestTick()
		}
	}
}

func (w *worker) requestTick() {
	w.isTickDue.Store(true)
	w.trigger.Fire()
}

func (s *Store) tickWorkers() {
	for _, w := range s.workers {
		w.requestTick()
	}
}

func (w *worker) isStalled(now hlc.Reading) bool {
	startedAt := time.Duration(w.cycleStartedAt.Load())
	return startedAt != 0 && now.Monotonic-startedAt > workerStallTimeout
}

func (w *worker) startTicking(slot *slot) {
	if !slot.isTicking {
		slot.isTicking = true
		w.ticking = append(w.ticking, slot)
	}
}

// concernsIdleReplicas reports whether idle replicas, last ticked under previous, need a tick under current.
func (w *worker) concernsIdleReplicas(previous, current *consensus.Conditions) bool {
	return previous.Peers == nil || previous.Peers.Version != current.Peers.Version ||
		previous.IsClockHealthy() != current.IsClockHealthy() || previous.IsDiskStalled != current.IsDiskStalled ||
		previous.IsDraining != current.IsDraining || previous.IsDegraded != current.IsDegraded || previous.IsDiskFull != current.IsDiskFull ||
		current.Now.Monotonic-previous.Now.Monotonic >= min(idleTickInterval, w.store.config.GCInterval)
}

// tickReplicas costs in proportion to the replicas that are not idle.
func (w *worker) tickReplicas() {
	if w.concernsIdleReplicas(&w.tickedConditions, &w.conditions) {
		w.tickedConditions = w.conditions
		for _, slot := range w.ordered {
			w.startTicking(slot)
		}
	}
	w.ticking = slices.DeleteFunc(w.ticking, func(slot *slot) bool {
		// safeguard: fix-timer-congestion
		slot.isTicking = slot.replica != nil && (slot.replica.IsUrgent() || !w.tickPacer.deferTick(slot)) && w.tickReplica(slot)
		return !slot.isTicking
	})
}

func (w *worker) tickDeferredReplicas() {
	for slot := w.tickPacer.takeDeferred(); slot != nil; slot = w.tickPacer.takeDeferred() {
		if slot.replica != nil && w.tickReplica(slot) {
			w.startTicking(slot)
		}
	}
}

// tickReplica reports whether the replica in slot needs the next tick too.
func (w *worker) tickReplica(slot *slot) bool {
	messageCount, isPaced := w.outbox.addedCount, !slot.replica.IsUrgent()
	if slot.replica.Tick() {
		w.activate(slot)
	}
	// A node of an earlier cluster version answers no probe.
	if isPaced && (w.outbox.addedCount > messageCount || (slot.isActive && slot.replica.HasWork())) && w.store.config.VersionGate.IsActive(clusterversion.Extended) {
		w.tickPacer.senderCount++
	}
	return slot.isActive || !slot.replica.IsIdle()
}
