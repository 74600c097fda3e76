package workload

import (
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// precisionBits keeps each bucket narrower than 1/64 of its lower bound.
	precisionBits = 6
	// maxMicroseconds is about 71 minutes. A longer latency counts as this one.
	maxMicroseconds = 1<<32 - 1
	bucketCount     = (32 - precisionBits + 1) << precisionBits
)

// histogram counts latencies in log-linear buckets of microseconds. It is safe for concurrent use.
type histogram [bucketCount]atomic.Uint64

func (h *histogram) record(latency time.Duration) {
	microseconds := uint64(min(max(latency.Microseconds(), 0), maxMicroseconds))
	shift := max(bits.Len64(microseconds)-precisionBits-1, 0)
	h[shift<<precisionBits+int(microseconds>>shift)].Add(1)
}

func (h *histogram) countSamples() (count uint64) {
	for i := range h {
		count += h[i].Load()
	}
	return count
}

// computeQuantile returns the upper bound of the quantile's bucket, so it never understates. It is 0 without samples.
func (h *histogram) computeQuantile(quantile float64) time.Duration {
	rank, count := uint64(math.Ceil(quantile*float64(h.countSamples()))), uint64(0)
	for i := 0; rank > 0 && i < bucketCount; i++ {
		if count += h[i].Load(); count >= rank {
			shift := max(i>>precisionBits-1, 0)
			return time.Duration(i-shift<<precisionBits+1) << shift * time.Microsecond
		}
	}
	return 0
}
