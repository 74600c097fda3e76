package controller

import (
	"bytes"
	"slices"

	"github.com/driftproof/driftproof/internal/keyspace"
)

const (
	// minSampleCount is how many sampled keys a choice of a split key needs.
	minSampleCount = 48
	// minSplitShare is the least share of the requests that each side of a split key must get.
	minSplitShare = 0.2
	// preferredSplitShare is enough to choose a tenant boundary over a key that divides better.
	preferredSplitShare = 0.35
)

// measureSmallerSide returns the share of samples on the side of key that has fewer.
func measureSmallerSide(samples []keyspace.Key, key keyspace.Key) float64 {
	leftCount := 0
	for _, sample := range samples {
		if bytes.Compare(sample, key) < 0 {
			leftCount++
		}
	}
	return float64(min(leftCount, len(samples)-leftCount)) / float64(len(samples))
}

// selectLoadSplitKey returns a key that divides the requests, or nil. samples are the keys of requests, oldest first.
// It keeps previous while that still divides them. A new key is chosen from the older half of the samples and
// checked on the newer, so there is none for one hot key, or for keys that increase.
func selectLoadSplitKey(samples []keyspace.Key, previous keyspace.Key) keyspace.Key {
	if len(samples) < minSampleCount {
		return nil
	}
	older, newer := slices.Clone(samples[:len(samples)/2]), samples[len(samples)/2:]
	if previous != nil && measureSmallerSide(newer, previous) >= minSplitShare {
		return previous
	}
	slices.SortFunc(older, func(a, b keyspace.Key) int { return bytes.Compare(a, b) })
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
	if bestShare < minSplitShare || measureSmallerSide(newer, best) < minSplitShare || len(best.UserKey()) > keyspace.MaxKeyBytes {
		return nil
	}
	return best
}
