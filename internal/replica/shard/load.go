package shard

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

const (
	// SampleInterval is the number of requests for each key in the ring of maxSampleCount. It is prime, so it follows no batch size.
	SampleInterval = 17
	maxSampleCount = 256
	// The first initialRequestCount requests of a replica, and those after a split, have a shorter interval, so that it can soon split again.
	initialSampleInterval, initialRequestCount = 3, 3 * 64
)

// load counts the requests that a replica has taken as leader, for placement.
type load struct {
	// resetCount is requestCount at the last reset.
	requestCount, resetCount atomic.Uint64

	mutex sync.Mutex
	// samples is a ring whose oldest element is at nextIndex once it is full.
	samples   []keyspace.Key
	nextIndex int
}

func (l *load) record(call *Call) {
	count := l.requestCount.Add(1)
	if count%SampleInterval != 0 && (count-l.resetCount.Load() > initialRequestCount || count%initialSampleInterval != 0) {
		return
	}
	// safeguard: A2-load-split
	key := keyspace.MakeKey(call.tenant(), call.Request.Key).AlignToGroup() // A sample may become a split key (A2).
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.samples) < maxSampleCount {
		l.samples = append(l.samples, key)
		return
	}
	l.samples[l.nextIndex], l.nextIndex = key, (l.nextIndex+1)%maxSampleCount
}

func (l *load) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples, l.nextIndex = nil, 0
	l.resetCount.Store(l.requestCount.Load())
}

// RequestCount returns the number of requests that the replica has taken as leader. Any task may call it.
func (r *Replica) RequestCount() uint64 { return r.load.requestCount.Load() }

// SampleKeys returns keys of recent requests, oldest first. Any task may call it.
func (r *Replica) SampleKeys() []keyspace.Key {
	l := &r.load
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Concat(l.samples[l.nextIndex:], l.samples[:l.nextIndex])
}
