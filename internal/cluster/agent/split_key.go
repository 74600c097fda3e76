package agent

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// minSampleCount is how many sampled keys a choice of a split key needs.
	minSampleCount = 48
	// preferredSplitShare is enough to choose a tenant boundary over a key that divides better.
	preferredSplitShare = 0.35
	// hotPartCount leaves about 16 samples to measure each part's share.
	hotPartCount = 8
)

func countSamplesBelow(samples []keyspace.Key, key keyspace.Key) (count int) {
	for _, sample := range samples {
		if bytes.Compare(sample, key) < 0 {
			count++
		}
	}
	return count
}

// measureSmallerSide returns the share of samples on the side of key that has fewer.
func measureSmallerSide(samples []keyspace.Key, key keyspace.Key) float64 {
	leftCount := countSamplesBelow(samples, key)
	return float64(min(leftCount, len(samples)-leftCount)) / float64(len(samples))
}

// halveSamples takes samples oldest first, and returns older in key order.
func halveSamples(samples []keyspace.Key) (older, newer []keyspace.Key) {
	return slices.SortedFunc(slices.Values(samples[:len(samples)/2]), func(a, b keyspace.Key) int { return bytes.Compare(a, b) }), samples[len(samples)/2:]
}

// DivideSpan returns the keys before the sampled range, that range in up to hotPartCount parts, and the keys after it. The bounds are
// from the older samples and the counts from the newer, so the last part has the keys that are still being appended.
// It returns nil if the requests have already left most parts, as those of a queue do.
// It ignores errors, because the engine reports them to its own OnFatal.
func DivideSpan(span keyspace.Span, samples []keyspace.Key, estimateSize func(keyspace.Span) (uint64, error)) []*wire.LoadPart {
	older, newer := halveSamples(samples)
	first, last := older[0], older[len(older)-1]
	bytesBefore, _ := estimateSize(keyspace.Span{Start: span.Start, End: first})
	hotBytes, _ := estimateSize(keyspace.Span{Start: first, End: last})
	bytesAfter, _ := estimateSize(keyspace.Span{Start: last, End: span.End})
	part := &wire.LoadPart{StartKey: span.Start, SampleCount: uint32(len(newer)), SizeBytes: bytesBefore}
	parts := []*wire.LoadPart{part}
	for index := range hotPartCount + 1 {
		if key := older[index*(len(older)-1)/hotPartCount]; !bytes.Equal(key, part.StartKey) {
			next := &wire.LoadPart{StartKey: key, SampleCount: uint32(len(newer) - countSamplesBelow(newer, key))}
			part.SampleCount -= next.SampleCount
			part, parts = next, append(parts, next)
		}
		if index < hotPartCount {
			part.SizeBytes += hotBytes / hotPartCount
		}
	}
	part.SizeBytes += bytesAfter
	if active := slices.DeleteFunc(slices.Clone(parts), func(part *wire.LoadPart) bool { return part.SampleCount == 0 }); 3*len(active) < len(parts) {
		return nil
	}
	return parts
}

// selectLoadSplitKey returns a key that divides the requests, or nil. samples are the keys of requests, oldest first.
// It keeps previous while that still divides them. A new key is chosen from the older half of the samples and
// checked on the newer, so there is none for one hot key, or for keys that increase.
func selectLoadSplitKey(samples []keyspace.Key, previous keyspace.Key) keyspace.Key {
	if len(samples) < minSampleCount {
		return nil
	}
	older, newer := halveSamples(samples)
	if previous != nil && measureSmallerSide(newer, previous) >= reporting.MinSplitShare {
		return previous
	}
	median := older[len(older)/2]
	tenant := keyspace.TenantSpan(median.Tenant())
	candidates := []keyspace.Key{tenant.Start, tenant.End, median}
	if index := slices.IndexFunc(older, func(key keyspace.Key) bool { return bytes.Compare(key, median) > 0 }); index >= 0 {
		candidates = append(candidates, older[index])
	}
	var best keyspace.Key
	var bestShare float64
	for _, key := range candidates {
		if share := measureSmallerSide(older, key); share > bestShare && bestShare < preferredSplitShare {
			best, bestShare = key, share
		}
	}
	if bestShare < reporting.MinSplitShare || measureSmallerSide(newer, best) < reporting.MinSplitShare {
		return nil
	}
	return best
}
