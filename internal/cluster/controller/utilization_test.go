package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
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
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	measureBusyTime := func(first, others *wire.NodeMetrics) time.Duration {
		reports[0].Metrics, reports[1].Metrics, reports[2].Metrics = first, others, others
		for range 30 {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			newPlacer(c).preparePass(now, time.Second)
		}
		return newPlacer(c).buildShardView(c.shards[1], now).busyFor
	}
	slow, busy := makeWriteMetrics(time.Second), &wire.NodeMetrics{CpuUtilization: 0.9}
	require.Zero(t, measureBusyTime(slow, &wire.NodeMetrics{CpuUtilization: 0.4}))
	require.Greater(t, measureBusyTime(slow, slow), 25*time.Second)
	require.Greater(t, measureBusyTime(busy, busy), 55*time.Second)
	c.shards[1].recordLoad(&wire.ShardLoad{RequestRate: 1000}, now, DefaultTransferCooldown)
	require.Less(t, measureBusyTime(busy, busy), 30*time.Second)
	fast := makeWriteMetrics(time.Millisecond)
	fast.CpuUtilization = 1
	require.Zero(t, measureBusyTime(fast, fast))
}

func TestHotRangeOnNodesWithCapacityIsSpreadWithoutACopy(t *testing.T) {
	m, load := newModel(t, 16, 4, 4, 4), newZipfLoad(1, 5000)
	for range 50 {
		load.measure(m, 1)
		m.applyPass(t)
	}
	require.Zero(t, m.operationCounts[wire.Operation_OPERATION_CHANGE_REPLICAS])
	require.InDelta(t, 3, m.operationCounts[wire.Operation_OPERATION_SPLIT], 1)
}

func TestLargerShardNeedsALongerLoadToMove(t *testing.T) {
	m := newModel(t, 16, 2, 2, 2)
	m.setBusy()
	countMoves := func(busyFor time.Duration) int {
		for index := 1; index <= 8; index++ {
			m.shards[index].load.rate, m.shards[index].load.sizeBytes, m.shards[index].busyFor = 1000, 160<<20, busyFor
		}
		return m.converge(t)
	}
	require.Zero(t, countMoves(headroomDelay+29*time.Second))
	require.Equal(t, 4*3, countMoves(headroomDelay+31*time.Second))
}

func TestGrowthMovesNothingOnceTheNewNodeHasItsShare(t *testing.T) {
	m := newModel(t, 60, 2, 2, 2)
	id := m.addNode("a")
	m.applyPass(t)
	require.True(t, m.nodes[id-1].isFilling)
	m.converge(t)
	for index := range m.shards {
		if shard := &m.shards[index]; shard.descriptor.FindByNode(id) == nil {
			shard.load.sizeBytes = 400 << 20
		}
	}
	require.Zero(t, m.converge(t))
}

func TestNextControllerContinuesToFillANode(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c := loadPlan(plan, 1)
	newPlacer(c).recordFilling([]nodeView{{id: 2, isFilling: true}})
	stored := storedState{nodes: []*wire.NodeRecord{{Node: plan.Nodes[0]}, {Node: plan.Nodes[1]}}, silences: c.listSilences()}
	nodes := newPlacer(newCluster(Config{}, stored, startTime)).buildNodeViews(startTime)
	require.Equal(t, []bool{false, true}, []bool{nodes[0].isFilling, nodes[1].isFilling})
}

func TestDegradedNodeGetsNoLeadershipAndCausesNoMove(t *testing.T) {
	m := newModel(t, 120, 2, 2, 2)
	for index := range m.shards {
		m.shards[index].load.rate = 100
	}
	m.setBusy()
	m.setState(nodeSilent, 1)
	m.setState(nodeLive, 1)
	m.nodes[0].isDegraded = true
	require.Zero(t, m.converge(t))
	require.Zero(t, m.countLeaders()[0])
	m.nodes[0].isDegraded = false
	require.Zero(t, m.converge(t))
	require.InDelta(t, 20, m.countLeaders()[0], 2)
}

func TestNodeGetsNoLeadershipWhileItCatchesUp(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	m := newModel(t, 120, 2, 2, 2)
	m.setState(nodeSilent, 1)
	m.setState(nodeLive, 1)
	countLeaderships := func(isCatchingUp bool) int {
		reports[0].CatchingUp = isCatchingUp
		sendReports(t, c, startTime, reports...)
		m.nodes[0].isCatchingUp = newPlacer(c).buildNodeViews(startTime)[0].isCatchingUp
		m.converge(t)
		return m.countLeaders()[0]
	}
	require.Zero(t, countLeaderships(true))
	require.InDelta(t, 20, countLeaderships(false), 2)
}

// scriptedEngine returns its sizes in turn.
type scriptedEngine struct{ sizes []uint64 }

func (e *scriptedEngine) EstimateSize(keyspace.Span) (size uint64, err error) {
	size, e.sizes = e.sizes[0], e.sizes[1:]
	return size, nil
}

func (*scriptedEngine) MeasureSize(keyspace.Span, int) (uint64, bool, error) { return 0, false, nil }

func (*scriptedEngine) FindSplitKey(keyspace.Span) (keyspace.Key, error) {
	return keyspace.MakeKey(1, nil), nil
}

func TestOnlyALastingSizeSplitsAShard(t *testing.T) {
	engine, shard := &scriptedEngine{sizes: []uint64{60, 66, 130, 56, 101, 110}}, &shardMeter{}
	for m := newMeter(&AgentConfig{Engine: engine}); len(engine.sizes) > 0; {
		require.Nil(t, shard.current.sizeSplitKey)
		require.LessOrEqual(t, shard.current.sizeBytes, uint64(66))
		m.updateSize(shard, keyspace.FullSpan(), 100, startTime)
	}
	require.NotNil(t, shard.current.sizeSplitKey)
}

func TestBurstOnBusyNodesCountsOnlyIfItLasts(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	reports[0].Metrics = &wire.NodeMetrics{CpuUtilization: 1}
	reportRates := func(rates ...float64) float64 {
		for _, rate := range rates {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			c.shards[1].recordLoad(&wire.ShardLoad{RequestRate: rate}, now, DefaultTransferCooldown)
			newPlacer(c).preparePass(now, time.Second)
		}
		return newPlacer(c).buildShardView(c.shards[1], now).load.rate
	}
	require.Zero(t, reportRates(0, 0, 0, 100, 900, 0, 0, 500, 500))
	require.EqualValues(t, 800, reportRates(0, 300, 800, 800))
}

func TestOtherWorkOnTheCoresMakesOnlyHotNodesBusy(t *testing.T) {
	for operationRate, expected := range map[float32]bool{1200: false, 1400: true} {
		plan := makePlan(t, 1, 1, 1, 1)
		c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
		for _, report := range reports {
			report.Metrics = &wire.NodeMetrics{CpuUtilization: 0.3, MachineUtilization: 0.8, OperationRate: operationRate}
		}
		for range 30 {
			now = now.Add(time.Second)
			sendReports(t, c, now, reports...)
			c.shards[1].recordLoad(&wire.ShardLoad{RequestRate: 3000}, now, DefaultTransferCooldown)
			newPlacer(c).preparePass(now, time.Second)
		}
		require.Equal(t, expected, newPlacer(c).buildShardView(c.shards[1], now).busyFor > 0)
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
	require.True(t, c.shards[1].history.nodes.isBusy)
	require.False(t, c.shards[1].history.nodes.isOverloaded, "the dead node's last report counts")
}
