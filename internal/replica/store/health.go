package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// minLossTraffic is the fewest requests and messages that are worth reading the segment counts for, which takes a system call for each stream.
const minLossTraffic = 32

// nodeHealth measures the node's own delays, and holds the resulting status.
type nodeHealth struct {
	status atomic.Pointer[health.Status]

	mutex sync.Mutex
	syncs health.Meter

	// These belong to tick.
	loss health.LossMeter
	// loss last got the segment counts at segmentsReadAt, when the node had handled trafficCount requests and messages.
	segmentsReadAt time.Duration
	trafficCount   uint64
	scheduling     health.SchedulingMeter
	sharedLoad     sharedLoadMeter
	monitor        health.Monitor
	// The process had used processTime of each core at updatedAt.
	updatedAt, processTime time.Duration
}

func (h *nodeHealth) getStatus() health.Status {
	if status := h.status.Load(); status != nil {
		return *status
	}
	return health.Status{}
}

func (h *nodeHealth) observeSync(duration time.Duration, now hlc.Reading) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.syncs.Observe(duration, now.Monotonic)
}

func (h *nodeHealth) getSyncDelay(now hlc.Reading) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.syncs.GetDelay(now.Monotonic)
}

func (h *nodeHealth) getSyncVariation(now hlc.Reading) health.Variation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.syncs.GetVariation(now.Monotonic)
}

func (s *Store) tickHealth(now hlc.Reading, interval time.Duration) {
	h := &s.health
	var processTime time.Duration
	if s.config.ReadProcessTime != nil {
		processTime = s.config.ReadProcessTime()
	}
	h.scheduling.ObserveTick(interval, processTime, now.Monotonic)
	if now.Monotonic-h.updatedAt < lease.HeartbeatInterval {
		return
	}
	sample := health.Sample{Sync: h.getSyncDelay(now), Peers: s.peers.SamplePeers(now), HoldsOnlyCatalog: s.holdsOnlyCatalog()}
	sample.Utilization = float64(processTime-h.processTime) / float64(now.Monotonic-h.updatedAt)
	h.updatedAt, h.processTime = now.Monotonic, processTime
	sample.Scheduling, sample.OwnWork = h.scheduling.GetDelays(now.Monotonic)
	sample.SyncVariation, sample.SchedulingVariation = h.getSyncVariation(now), h.scheduling.GetVariation(now.Monotonic)
	if s.wasOverloaded(now.Monotonic) {
		sample.Queue = admission.BurstTimeout
	}
	if !h.getStatus().IsDegraded() { // A degraded node keeps the loads that it had as a leader.
		h.sharedLoad.measureLoads(s.registry.visitRequestCounts, s.counters.requests.Load(), now.Monotonic)
	}
	h.sharedLoad.setSharedLoads(sample.Peers)
	s.backlogs.markLaggingPeers(sample.Peers)
	sample.Loss = s.measureLoss(len(sample.Peers), now.Monotonic)
	previous, status := h.getStatus(), h.monitor.Update(sample, now.Monotonic)
	// Unlike one with a hung sync, such a node still acknowledges writes, so it only avoids leading.
	if s.readMonitor.hungAt.Load() != 0 {
		status.Cause, status.Delay, status.LeaderTransferShare = health.CauseDisk, readHangTimeout, 1
	}
	h.status.Store(&status)
	if status.IsDegraded() && !previous.IsDegraded() {
		s.config.Logger.Warn("this node is slower than its peers, and hands over its leaderships", "cause", status.Cause, "delay", status.Delay, "peer_delay", status.PeerDelay,
			"sync_delay", sample.Sync, "scheduling_delay", sample.Scheduling, "loss_delay", sample.Loss)
	} else if previous.IsDegraded() && !status.IsDegraded() {
		s.config.Logger.Info("this node accepts leaderships again")
	}
}

func (s *Store) holdsOnlyCatalog() bool {
	return s.registry.get(keyspace.CatalogShard) != nil && s.claims.count() == 1
}

func (s *Store) measureLoss(peerCount int, now time.Duration) time.Duration {
	h, trafficCount := &s.health, s.counters.requests.Load()+s.counters.messagesSent.Load()
	switch {
	case s.config.TakeSegmentCounts == nil || peerCount == 0:
		h.loss = health.LossMeter{} // The retransmissions during a partition say nothing about the link after it.
	case trafficCount-h.trafficCount >= minLossTraffic || now-h.segmentsReadAt >= idleTickInterval:
		h.trafficCount, h.segmentsReadAt = trafficCount, now
		var links []health.SegmentCounts
		for peer, link := range s.config.TakeSegmentCounts() {
			if s.peers.GetView().GetPeer(peer).IsAlive() {
				links = append(links, link)
			}
		}
		return h.loss.Observe(links, now)
	}
	return h.loss.GetDelay(now)
}

// ReportFailedCall notes that a call to node, on behalf of a client, got no answer. If two peers of a
// live node report that, it transfers its leaderships. Without a relay, a client waits for its whole timeout.
func (s *Store) ReportFailedCall(node keyspace.NodeID) (isAlive bool) {
	return s.peers.ObserveFailedCall(node, wire.DefaultTimeout, s.config.Clock.Read())
}
