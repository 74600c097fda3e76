package workload

import (
	"maps"
	"math"
	"math/bits"
	"slices"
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

func (h *histogram) export() bucketCounts {
	counts := bucketCounts{}
	for index := range h {
		if count := h[index].Load(); count > 0 {
			counts[uint16(index)] = count
		}
	}
	return counts
}

// bucketCounts holds the buckets of a histogram that are not empty.
type bucketCounts map[uint16]uint64

func (b bucketCounts) countSamples() (total uint64) {
	for _, count := range b {
		total += count
	}
	return total
}

// computeQuantile returns the upper bound of the quantile's bucket, so it never understates. It is 0 without samples.
func (b bucketCounts) computeQuantile(quantile float64) time.Duration {
	rank, count := uint64(math.Ceil(quantile*float64(b.countSamples()))), uint64(0)
	for _, bucket := range slices.Sorted(maps.Keys(b)) {
		if count += b[bucket]; count >= rank {
			index := int(bucket)
			shift := max(index>>precisionBits-1, 0)
			return time.Duration(index-shift<<precisionBits+1) << shift * time.Microsecond
		}
	}
	return 0
}
