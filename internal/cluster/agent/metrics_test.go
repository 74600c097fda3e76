package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/replica/store"
)

func TestQuantilesCoverOnlyTheInterval(t *testing.T) {
	var before, after store.Histogram
	for index := range before.Buckets { // 1,000 old requests in bucket 0; then 180 in bucket 4 and 20 in bucket 10.
		before.Buckets[index], after.Buckets[index] = 1000, 1000
		if index >= 4 {
			after.Buckets[index] += 180
		}
		if index >= 10 {
			after.Buckets[index] += 20
		}
	}
	before.Count, after.Count = 1000, 1200
	var rates reporting.BucketRates
	require.Zero(t, rates.EstimateQuantile(0.5))
	rates.Add(computeBucketRates(before, after, 2*time.Second))
	require.EqualValues(t, 100, reporting.SumRates(rates[:]))
	require.InDelta(t, 0.512+0.512*50/90, rates.EstimateQuantile(0.5), 0.001)
	require.InDelta(t, 32.768*1.9, rates.EstimateQuantile(0.99), 0.001)
}
