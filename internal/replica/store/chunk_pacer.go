package store

import (
	"sync"
	"time"
)

// Each request delays the node's next chunk by chunkDelayPerRequest, up to maxChunkDelay. Both are divided among the workers.
const chunkDelayPerRequest, maxChunkDelay = 250 * time.Microsecond, 40 * time.Millisecond

// chunkPacer spaces the chunks of all Raft snapshots that a node sends and receives. An idle node copies at full speed.
// Both ends need it, because a node that has just returned has no requests, and the nodes that send to it have its share too.
type chunkPacer struct {
	mutex sync.Mutex
	// lastChunkAt is the start of the last scheduled chunk, and requestCount the node's count when it was scheduled.
	lastChunkAt  time.Duration
	requestCount uint64
}

// scheduleChunk returns how long a chunk must wait.
func (p *chunkPacer) scheduleChunk(now time.Duration, requestCount uint64, workerCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	newCount := max(requestCount, p.requestCount) - p.requestCount
	delay := min(time.Duration(newCount)*chunkDelayPerRequest, maxChunkDelay) / time.Duration(workerCount)
	p.lastChunkAt, p.requestCount = max(now, p.lastChunkAt+delay), p.requestCount+newCount
	return p.lastChunkAt - now
}

func (s *Store) paceChunk() {
	if delay := s.chunkPacer.scheduleChunk(s.ReadMonotonic(), s.counters.requests.Load(), len(s.workers)); delay > 0 {
		_ = s.config.Runtime.Sleep(s.ctx, delay) // A stopping store aborts the transfer.
	}
}
