package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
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
	var rates bucketRates
	require.Zero(t, rates.estimateQuantile(0.5))
	rates.add(computeBucketRates(before, after, 2*time.Second))
	require.EqualValues(t, 100, sumRates(rates[:]))
	require.InDelta(t, 0.512+0.512*50/90, rates.estimateQuantile(0.5), 0.001)
	require.InDelta(t, 32.768*1.9, rates.estimateQuantile(0.99), 0.001)
}

func TestHealthOfLargeClusterIsBounded(t *testing.T) {
	plan := makePlan(t, 4000, 200, 200, 200)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	for index, report := range reports {
		report.Metrics = &wire.NodeMetrics{
			MaxClockSkewMs: 750, ReadRates: []float32{0, 10}, GarbageWriteCount: 1, Watermark: uint64(1000 + index), WatermarkShardId: uint64(index + 1),
		}
		for _, served := range report.Serving {
			served.Load = &wire.ShardLoad{RequestRate: float64(served.Route.Shard.ShardId)}
		}
	}
	reports[599].Metrics.MaxClockSkewMs = 500
	sendReports(t, c, startTime, reports...)
	_, hot, _ := c.listNotableShards(nil, startTime)
	require.Len(t, hot, maxListedShards)
	require.EqualValues(t, 4001, hot[0].ShardId)

	later := startTime.Add(computeNodeTimeout(maxReportInterval))
	sendReports(t, c, later, reports[100:]...)
	c.shardsByID[reports[0].Serving[0].Route.Shard.ID()].transferredAt = later
	unavailable, _, handoverCount := c.listNotableShards(nil, later)
	require.EqualValues(t, 1, handoverCount)
	require.Len(t, unavailable, maxListedShards)
	current := c.summarizeNodes(later)
	require.EqualValues(t, 5000, current.Traffic.ReadRate)
	require.Equal(t, []uint64{500, 1100, 101}, []uint64{current.GarbageWriteCount, current.Watermark, current.watermarkShard})
	require.Equal(t, []string{"--max-clock-skew differs between nodes: 500ms on node 600; 750ms on node 101 and 498 more"}, current.Warnings)

	var m monitor
	require.Len(t, m.recordSample(current, later), 1)
	for range historyLength {
		require.Empty(t, m.recordSample(current, later), "a warning is logged once")
	}
	require.Len(t, m.history, historyLength)
}

func TestWatermarkCause(t *testing.T) {
	for expected, test := range map[string]struct {
		watermark   uint64
		snapshot    *wire.Snapshot
		unavailable []*wire.ShardSummary
	}{
		"the retention":                             {watermark: 100, snapshot: &wire.Snapshot{Id: 1, Timestamp: 101}},
		"snapshot 2 of the cluster":                 {watermark: 100, snapshot: &wire.Snapshot{Id: 2, Timestamp: 100}},
		"snapshot 3 of tenant 9":                    {watermark: 50, snapshot: &wire.Snapshot{Id: 3, TenantId: 9, Timestamp: 50}},
		"shard 7, which lags behind the safe point": {watermark: 40, snapshot: &wire.Snapshot{Id: 3, TenantId: 9, Timestamp: 50}},
		"shard 5, which is unavailable":             {watermark: 100, unavailable: []*wire.ShardSummary{{ShardId: 5}}},
	} {
		m := monitor{oldestSnapshot: test.snapshot}
		current := summary{ClusterHealth: &wire.ClusterHealth{Watermark: test.watermark, UnavailableShards: test.unavailable}, safePoint: 100, watermarkShard: 7}
		m.recordSample(current, startTime)
		m.completeHealth(current, false, startTime.Add(watermarkLagTimeout))
		require.Equal(t, expected, current.WatermarkCause)
	}
}
