package store

import (
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// LatencyBucketCount buckets double from firstLatencyBound, up to about 8 s.
	LatencyBucketCount = 18
	firstLatencyBound  = 64 * time.Microsecond
)

// GetLatencyBound returns the upper bound of a Histogram's bucket.
func GetLatencyBound(index int) time.Duration { return firstLatencyBound << index }

// Histogram describes how long the node held requests, from admission to the response.
type Histogram struct {
	// Buckets[i] counts the requests that took less than GetLatencyBound(i). Count also includes slower ones.
	Buckets [LatencyBucketCount]uint64
	Count   uint64
	Sum     time.Duration
}

type histogram struct {
	counts [LatencyBucketCount + 1]atomic.Uint64
	sum    atomic.Int64
}

func (h *histogram) record(latency time.Duration) {
	h.counts[min(bits.Len64(uint64(max(latency, 0)/firstLatencyBound)), LatencyBucketCount)].Add(1)
	h.sum.Add(int64(latency))
}

func (h *histogram) read() Histogram {
	result := Histogram{Sum: time.Duration(h.sum.Load())}
	for index := range h.counts {
		if result.Count += h.counts[index].Load(); index < LatencyBucketCount {
			result.Buckets[index] = result.Count
		}
	}
	return result
}
