package chaos

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestMeterCountsOnlyReturnedCallsOfItsInterval(t *testing.T) {
	meter := operationMeter{start: 1000}
	record := func(kind history.Kind, code wire.Code, latency time.Duration) {
		meter.record(&history.Record{Kind: kind, Code: code, Invoked: meter.start, Returned: meter.start.Add(latency)})
	}
	meter.record(&history.Record{Kind: history.KindPut, Invoked: 1, Returned: 999})
	meter.record(&history.Record{Kind: history.KindPut, Invoked: 2000})
	record(history.KindScan, wire.Code_CODE_OK, time.Second)
	record(history.KindPut, wire.Code_CODE_OUTCOME_UNKNOWN, time.Second)
	record(history.KindPut, wire.Code_CODE_CONDITION_FAILED, 8*time.Millisecond)
	record(history.KindDelete, wire.Code_CODE_OK, 4*time.Millisecond)
	record(history.KindGet, wire.Code_CODE_KEY_NOT_FOUND, time.Millisecond)
	require.Equal(t, Operations{Count: 4, SuccessPercent: 75, Write: Latency{P50: 4, P99: 8}, Read: Latency{P50: 1, P99: 1}}, meter.takeSummary())
	require.Zero(t, meter.takeSummary())
}

func TestTrendsCompareSecondAndLastQuarter(t *testing.T) {
	var intervals []Interval
	for index := range 13 {
		size := float64(index << 20)
		intervals = append(intervals, Interval{ShardCount: 7, Nodes: []*Usage{{DiskBytes: size}, nil, {DiskBytes: 3 * size}}})
	}
	intervals[3].LiveKeyCount = new(int64(100))
	require.NotContains(t, formatTrends(computeTrends(intervals)), "live keys")
	intervals[12].LiveKeyCount = new(int64(120))
	trends := computeTrends(intervals)
	require.Contains(t, trends, Trend{Figure: "live keys", Early: 100, Late: 120})
	require.Contains(t, trends, Trend{Figure: "disk MiB per node", Early: 2 * 4, Late: 2 * 11})
	require.Contains(t, trends, Trend{Figure: "shards", Early: 7, Late: 7})
	require.Contains(t, intervals[1].String(), "disk MiB 1 - 3;")
	require.Empty(t, computeTrends(intervals[:3]))
}
