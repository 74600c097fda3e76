package store

import (
	"sync/atomic"
	"time"
)

// loadInterval is the time between two calls of reactToLoad.
const loadInterval = 100 * time.Millisecond

// Batcher spaces the cycles of a busy node's workers. It has the methods of pacing.Batcher.
type Batcher interface {
	SetLoad(writeRate float64, commitLatency time.Duration)
	WaitForRound(previousNumber uint64) (roundNumber uint64)
}

// writeLoad measures the inputs of the batching rule.
type writeLoad struct {
	// writeCount is the writes admitted and the Raft entries received since sampledAt.
	writeCount atomic.Int64
	// These belong to sampleWriteLoad. syncLatency is a moving average that one sync raises by at most an eighth.
	sampledAt, syncLatency time.Duration
}

// sampleWriteLoad returns the writes a second since its last call, and the duration of a round trip and a sync.
func (s *Store) sampleWriteLoad(now time.Duration) (writeRate float64, commitLatency time.Duration) {
	l := &s.writeLoad
	writeRate = float64(l.writeCount.Swap(0)) / max(now-l.sampledAt, loadInterval).Seconds()
	latest := time.Duration(s.syncer.lastLatency.Load())
	l.sampledAt = now
	if l.syncLatency == 0 {
		l.syncLatency = latest
	}
	l.syncLatency += (min(latest, 2*l.syncLatency) - l.syncLatency) / 8
	return writeRate, s.peers.Snapshot().RoundTrip + l.syncLatency
}

// reactToLoad passes the last interval's load to the engine, the Batcher and the fair queue.
func (s *Store) reactToLoad() {
	now := s.config.Clock.Read().Monotonic
	s.config.Engine.SetSaturated(s.admission.sampleSaturation(len(s.workers), now))
	if s.config.Batcher != nil {
		s.config.Batcher.SetLoad(s.sampleWriteLoad(now))
	}
	s.fairQueue.refuseExpired(now)
	s.startCalls(s.fairQueue.adjustWindow(s.admission.getLargestTenantBytes(), time.Duration(s.syncer.lastLatency.Load())))
}
