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
)

// load counts the requests that a replica has taken as leader, for placement.
type load struct {
	requestCount atomic.Uint64

	mutex sync.Mutex
	// samples is a ring whose oldest element is at nextIndex once it is full.
	samples   []keyspace.Key
	nextIndex int
}

func (l *load) record(call *Call) {
	if l.requestCount.Add(1)%SampleInterval != 0 {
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
