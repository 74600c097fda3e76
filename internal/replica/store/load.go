package store

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	defaultAdmissionBytes = 256 << 20
	// loadInterval is the time between two calls of reactToLoad.
	loadInterval = admission.Interval
	// A node is saturated once its queue has mostly exceeded saturatedQueueLength a worker for saturationSampleCount samples.
	saturatedQueueLength, saturationSampleCount = 256, 5
	// Peers offer a node no leadership until overloadReportTimeout after an overload, which pauses whenever clients back off.
	overloadReportTimeout = 5 * time.Second
)

// Batcher spaces the cycles of a busy node's workers. It has the methods of pacing.Batcher.
type Batcher interface {
	SetLoad(requestRate, writeRate float64, commitLatency time.Duration)
	WaitForRound(previousNumber uint64) (roundNumber uint64, isWriteRound bool)
	CollectWrites(produce func())
}

// writeLoad measures the inputs of the batching rule.
type writeLoad struct {
	// writeCount is the writes admitted and the Raft entries received since sampledAt.
	writeCount atomic.Int64
	// requestCount counts the calls of all kinds in the same period.
	requestCount atomic.Int64
	// These belong to sampleWriteLoad. syncLatency is a moving average that one sync raises by at most an eighth.
	sampledAt, syncLatency time.Duration
	// saturationScore belongs to sampleSaturation; 0 <= saturationScore < 2*saturationSampleCount.
	saturationScore int
}

// sampleWriteLoad returns the requests and writes a second since its last call, and the duration of a round trip and a sync.
func (s *Store) sampleWriteLoad(now time.Duration) (requestRate, writeRate float64, commitLatency time.Duration) {
	l := &s.writeLoad
	seconds := max(now-l.sampledAt, loadInterval).Seconds()
	requestRate, writeRate = float64(l.requestCount.Swap(0))/seconds, float64(l.writeCount.Swap(0))/seconds
	latest := time.Duration(s.syncer.lastLatency.Load())
	l.sampledAt = now
	if l.syncLatency == 0 {
		l.syncLatency = latest
	}
	l.syncLatency += (min(latest, 2*l.syncLatency) - l.syncLatency) / 8
	return requestRate, writeRate, s.peers.GetView().RoundTrip + l.syncLatency
}

// reactToLoad passes the last interval's load to the engine, the Batcher and the scheduler.
func (s *Store) reactToLoad() {
	now := s.config.Clock.Read().Monotonic
	s.config.Engine.SetSaturated(s.sampleSaturation(now))
	s.isOverloaded.Store(s.wasOverloaded(now))
	if s.config.Batcher != nil {
		s.config.Batcher.SetLoad(s.sampleWriteLoad(now))
	}
	started, expired := s.scheduler.EndInterval(now, time.Duration(s.syncer.lastLatency.Load()))
	s.startCalls(markAdmitted(started, now))
	for _, call := range expired {
		refusal := wire.Refusef(wire.Code_CODE_OVERLOADED,
			"tenant %d exceeds its share of the node, and the request waited behind its others until the deadline", call.Request.TenantId)
		refusal.IsShed = true
		call.Finish(refusal)
	}
}

func (s *Store) sampleSaturation(now time.Duration) (isSaturated bool) {
	l := &s.writeLoad
	if s.scheduler.CountRequests() >= int64(saturatedQueueLength*len(s.workers)) {
		l.saturationScore = min(l.saturationScore+1, 2*saturationSampleCount-1)
	} else {
		l.saturationScore = max(l.saturationScore-1, 0)
	}
	return l.saturationScore >= saturationSampleCount || s.scheduler.WasOverloaded(now)
}

func (s *Store) wasOverloaded(now time.Duration) bool {
	return s.scheduler.WasOverloaded(now - overloadReportTimeout)
}
