package router

import (
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/driftproof/driftproof/internal/wire"
)

// readSet holds the reads that a node has recently shed for their size, which the client cannot know in advance. Gets are
// equal if they have the same key, and other reads if they have the same operation and limit. It is safe for concurrent use.
// A read may evict another, whose next attempt the node then refuses itself.
type readSet [1024]atomic.Uint32

func (s *readSet) findEntry(request *wire.Request) (entry *atomic.Uint32, fingerprint uint32) {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(request.Operation)<<32 | uint64(request.Limit)
	if request.Operation == wire.Operation_OPERATION_GET {
		hash = xxhash.Sum64(request.Key) + uint64(request.MaxValueBytes)
	} else if request.UsageOnly {
		hash = ^hash
	}
	hash *= multiplier
	return &s[(hash>>32)%uint64(len(s))], uint32(hash>>32^hash) | 1
}

func (s *readSet) add(request *wire.Request) {
	entry, fingerprint := s.findEntry(request)
	entry.Store(fingerprint)
}

func (s *readSet) contains(request *wire.Request) bool {
	entry, fingerprint := s.findEntry(request)
	return entry.Load() == fingerprint
}
