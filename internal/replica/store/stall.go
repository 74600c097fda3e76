package store

import (
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// readHangTimeout is the age from which one read of a file degrades the node. It leaves a request the time for another attempt.
const readHangTimeout = 2 * time.Second

// readMonitor times the engine's oldest read of a file. A whole get or scan can take long on a disk that is only busy.
type readMonitor struct {
	// age excludes pauses of the process. It and tickedAt belong to tickReads.
	age, tickedAt time.Duration
	// hungAt is the monotonic time at which age reached readHangTimeout, or 0 below that.
	hungAt atomic.Int64
}

func (s *Store) tickReads(now time.Duration) {
	m := &s.readMonitor
	m.age, m.tickedAt = m.age+min(now-m.tickedAt, maxTickGap), now
	if !s.config.Engine.PollPendingReads() {
		m.age = 0
		m.hungAt.Store(0)
	} else if m.age >= readHangTimeout && m.hungAt.CompareAndSwap(0, int64(now)) {
		s.config.Logger.Warn("a read of a file has not returned", "duration", m.age)
	}
}

// reportsHungRead is false until all peers report theirs, since a successor may have one too.
func (s *Store) reportsHungRead() bool {
	return s.readMonitor.hungAt.Load() != 0 && s.config.VersionGate.IsActive(clusterversion.Guarded)
}

// getDiskLatency returns the one measure by which members judge this disk.
func (s *Store) getDiskLatency(now hlc.Reading) time.Duration {
	return max(s.syncer.getSyncAge(now), time.Duration(s.syncer.peakLatency.Load()))
}

// GetLatestStall returns the monotonic time of the most recent stall of a worker or a read that still lasts, or 0.
func (s *Store) GetLatestStall() (startedAt time.Duration) {
	now := s.config.Clock.Read()
	startedAt = time.Duration(s.readMonitor.hungAt.Load())
	for _, w := range s.workers {
		if w.isStalled(now) {
			startedAt = max(startedAt, time.Duration(w.cycleStartedAt.Load()))
		}
	}
	return startedAt
}

func (s *Store) isWorkerStalled(request *wire.Request, now hlc.Reading) bool {
	return s.findWorker(keyspace.ShardID(request.ShardId)).isStalled(now)
}

// avoidsFollowerRead reports whether a hung read makes this node leave request to the shard's other replicas.
func (s *Store) avoidsFollowerRead(request *wire.Request) bool {
	if !request.AllowFollower || s.readMonitor.hungAt.Load() == 0 {
		return false
	}
	replica := s.registry.get(keyspace.ShardID(request.ShardId))
	return replica != nil && !replica.Status().IsLeader
}
