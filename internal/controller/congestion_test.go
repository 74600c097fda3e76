package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/wire"
)

func makeWriteMetrics(latency time.Duration) *wire.NodeMetrics {
	rates := make([]float32, store.LatencyBucketCount+1)
	index := 0
	for store.GetLatencyBound(index) < latency {
		index++
	}
	rates[index] = 100
	return &wire.NodeMetrics{WriteRates: rates}
}

func TestOnlyLastingCongestionOfSomeNodesIsCharged(t *testing.T) {
	plan := makePlan(t, 6, 2, 2, 2)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	// advance returns the first node's view.
	advance := func(secondCount int, first, others time.Duration) nodeView {
		for _, report := range reports {
			report.Metrics = makeWriteMetrics(others)
		}
		reports[0].Metrics = makeWriteMetrics(first)
		for range secondCount {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			c.preparePass(now, time.Second)
		}
		return c.buildNodeView(c.nodes[0], now)
	}
	require.False(t, advance(30, time.Second, time.Second).isCongested, "the whole cluster is overloaded")
	require.False(t, advance(30, 30*time.Millisecond, time.Millisecond).isCongested)
	stalled := advance(3, time.Second, time.Millisecond)
	require.True(t, stalled.isCongested)
	require.Zero(t, stalled.surcharge)
	require.InDelta(t, maxSurcharge, advance(30, time.Second, time.Millisecond).surcharge, 0.001)
	require.Greater(t, advance(30, time.Millisecond, time.Millisecond).surcharge, maxSurcharge/2, "load returns slowly")
	require.Zero(t, advance(600, time.Millisecond, time.Millisecond).surcharge)
}

func TestChargedNodeShedsLoad(t *testing.T) {
	m, load := newModel(t, 400, 20, 20, 20), newZipfLoad(9000, 60_000)
	load.converge(t, m)
	slow := &m.nodes[30]
	slow.isCongested, slow.surcharge = true, 0.5
	load.converge(t, m)
	var ledRate float64
	for _, shard := range m.shards[1:] {
		if shard.leader == slow.id {
			ledRate += shard.load.rate
		}
	}
	require.Less(t, ledRate, 650.0, "the mean is 1,000")
}
