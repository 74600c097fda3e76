package store

import (
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// GetLatestStall returns the monotonic time at which the most recently stalled worker began its cycle, or 0 if none is stalled.
func (s *Store) GetLatestStall() (startedAt time.Duration) {
	now := s.config.Clock.Read()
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
