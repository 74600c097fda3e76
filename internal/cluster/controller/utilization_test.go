package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/replica/store"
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

func TestShardIsBusyOnlyWhileItsNodesAreAndItsRateIsSteady(t *testing.T) {
	plan := makePlan(t, 1, 2, 2, 2)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	measureBusyTime := func(first, others *wire.NodeMetrics) time.Duration {
		for index, metrics := range []*wire.NodeMetrics{first, others, others} {
			reports[plan.Shards[1].Replicas[index].NodeId-1].Metrics = metrics
		}
		for range 30 {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			newPlacer(c).preparePass(now, time.Second)
		}
		return newPlacer(c).buildShardView(c.shards[1], now).BusyFor
	}
	slow, busy := makeWriteMetrics(time.Second), &wire.NodeMetrics{CpuUtilization: 0.9}
	require.Zero(t, measureBusyTime(slow, &wire.NodeMetrics{CpuUtilization: 0.4}))
	require.Greater(t, measureBusyTime(slow, slow), 25*time.Second)
	require.Greater(t, measureBusyTime(busy, busy), 55*time.Second)
	c.shards[1].recordLoad(&wire.ShardLoad{RequestRate: 1000}, now, placement.DefaultTransferCooldown)
	require.Less(t, measureBusyTime(busy, busy), 30*time.Second)
	fast := makeWriteMetrics(time.Millisecond)
	fast.CpuUtilization = 1
	require.Zero(t, measureBusyTime(fast, fast))
	for _, report := range reports {
		report.Metrics = slow
	}
	require.Zero(t, measureBusyTime(slow, slow), "no node is faster")
}

func TestNextControllerContinuesToFillANode(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c := loadPlan(plan, 1)
	newPlacer(c).recordFilling([]placement.NodeView{{ID: 2, IsFilling: true}})
	stored := storedState{nodes: []*wire.NodeRecord{{Node: plan.Nodes[0]}, {Node: plan.Nodes[1]}}, silences: c.listSilences()}
	nodes := newPlacer(newCluster(Config{}, stored, startTime)).buildNodeViews(startTime)
	require.Equal(t, []bool{false, true}, []bool{nodes[0].IsFilling, nodes[1].IsFilling})
}

func TestBurstOnBusyNodesCountsOnlyIfItLasts(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	reports[0].Metrics = &wire.NodeMetrics{CpuUtilization: 1}
	reportRates := func(rates ...float64) float64 {
		for _, rate := range rates {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			c.shards[1].recordLoad(&wire.ShardLoad{RequestRate: rate}, now, placement.DefaultTransferCooldown)
			newPlacer(c).preparePass(now, time.Second)
		}
		return newPlacer(c).buildShardView(c.shards[1], now).Load.Rate
	}
	require.Zero(t, reportRates(0, 0, 0, 100, 900, 0, 0, 500, 500))
	require.EqualValues(t, 800, reportRates(0, 300, 800, 800))
}

func TestOtherWorkOnTheCoresMakesOnlyHotNodesBusy(t *testing.T) {
	for operationRate, expected := range map[float32]bool{1100: false, 1200: true} {
		plan := makePlan(t, 1, 1, 1, 1)
		c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
		for _, report := range reports {
			report.Metrics = &wire.NodeMetrics{CpuUtilization: 0.3, MachineUtilization: 0.8, OperationRate: operationRate}
		}
		for range 30 {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			c.shards[1].recordLoad(&wire.ShardLoad{RequestRate: 3000}, now, placement.DefaultTransferCooldown)
			newPlacer(c).preparePass(now, time.Second)
		}
		require.Equal(t, expected, newPlacer(c).buildShardView(c.shards[1], now).BusyFor > 0)
	}
}

func TestDeadMemberIsNoSpareCapacity(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	busy := &wire.NodeMetrics{CpuUtilization: 0.9}
	reports[0].Metrics, reports[1].Metrics, reports[2].Metrics = busy, busy, &wire.NodeMetrics{OverloadedRate: 1}
	sendReports(t, c, now, reports...)
	for range 2 * DefaultRepairDelay / time.Second {
		now = now.Add(time.Second)
		sendReports(t, c, now, reports[:2]...)
		newPlacer(c).preparePass(now, time.Second)
	}
	require.True(t, c.shards[1].history.Nodes.IsBusy)
	require.False(t, c.shards[1].history.Nodes.IsOverloaded, "the dead node's last report counts")
}

func TestCatalogLoadIsThatOfTheReports(t *testing.T) {
	plan := makePlan(t, 4, 20, 20, 20)
	c := loadPlan(plan, 1)
	require.InDelta(t, 60*reportCost, newPlacer(c).buildShardView(c.shards[0], startTime).Load.Rate, 0.01)
}

func TestNodeViewShowsAReportedCatchUp(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	for _, isCatchingUp := range []bool{true, false} {
		reports[0].CatchingUp = isCatchingUp
		sendReports(t, c, startTime, reports...)
		require.Equal(t, isCatchingUp, newPlacer(c).buildNodeViews(startTime)[0].IsCatchingUp)
	}
}

func TestPlannerSeesWhichLeadershipsANodeCanTake(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	reports[0].CatchingUp, reports[0].CaughtUpShardIds, reports[0].DelaysWrites = true, []uint64{2}, true
	sendReports(t, c, startTime, reports...)
	p := newPlacer(c)
	input := p.buildInput(p.buildNodeViews(startTime), startTime)
	require.True(t, input.Nodes[0].DelaysWrites)
	require.Equal(t, []uint64{2}, input.CaughtUpShards[input.Nodes[0].ID])
}

func TestSetOfDegradedNodesStaysBusyThroughAShortPause(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	measureBusyTime := func(utilization float32, duration time.Duration) time.Duration {
		for _, report := range reports {
			report.Metrics = &wire.NodeMetrics{CpuUtilization: utilization, Degradation: &wire.Degradation{}}
		}
		for range duration / time.Second {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			newPlacer(c).preparePass(now, time.Second)
		}
		return newPlacer(c).buildShardView(c.shards[1], now).BusyFor
	}
	require.Greater(t, measureBusyTime(0.9, 20*time.Second), 15*time.Second)
	require.Zero(t, measureBusyTime(0.5, 2*time.Second))
	require.Greater(t, measureBusyTime(0.9, 2*time.Second), 20*time.Second)
	require.Zero(t, measureBusyTime(0.5, 10*time.Second))
	require.Less(t, measureBusyTime(0.9, 2*time.Second), 3*time.Second)
}

func TestLeaderThatWaitsForABusierFollowerGetsNoCapacity(t *testing.T) {
	plan := makePlan(t, 3, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan)[:2], startTime
	for index, utilization := range []float32{0.6, 1} {
		reports[index].Metrics = makeWriteMetrics(time.Second)
		reports[index].Metrics.MachineUtilization, reports[index].Metrics.OperationRate = utilization, 1000
	}
	reports = append(reports, &wire.NodeReport{Node: plan.Nodes[2], Metrics: makeWriteMetrics(time.Millisecond)})
	for range 3 {
		now = now.Add(time.Second)
		sendReports(t, c, now, reports...)
		newPlacer(c).preparePass(now, time.Second)
	}
	require.Zero(t, c.nodes[0].capacity.GetCapacity(now))
	require.Positive(t, c.nodes[1].capacity.GetCapacity(now))
}
