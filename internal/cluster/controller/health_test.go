package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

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
	hot := c.getAssessment(nil, startTime).hot
	require.Len(t, hot, maxListedShards)
	require.EqualValues(t, 4001, hot[0].ShardId)

	later := startTime.Add(computeNodeTimeout(reporting.MaxInterval))
	sendReports(t, c, later, reports[100:]...)
	c.shardsByID[reports[0].Serving[0].Route.Shard.ID()].transferredAt = later
	assessment := c.getAssessment(nil, later)
	require.EqualValues(t, 1, assessment.handoverCount)
	require.Len(t, assessment.unavailable, maxListedShards)
	current := c.summarizeNodes(later)
	require.EqualValues(t, 5000, current.Traffic.ReadRate)
	require.Equal(t, []uint64{500, 1100, 101}, []uint64{current.GarbageWriteCount, current.Watermark, current.WatermarkShard})
	require.Equal(t, []string{"--max-clock-skew differs between nodes: 500ms on node 600; 750ms on nodes 101, 102, 103, 104, 105 and 494 more; restart them with one value"}, current.Warnings)
}
