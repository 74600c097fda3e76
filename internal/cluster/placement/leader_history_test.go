package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestRateAverageFollowsOnlyALastingChange(t *testing.T) {
	var average RateAverage
	now := time.Unix(0, 0)
	measureTransientRate := func(rate float64, seconds int) float64 {
		for range seconds {
			now = now.Add(time.Second)
			average.AddSample(ShardLoad{Rate: rate}, now)
		}
		return average.GetTransientRate(rate, ReplicaSetLoad{})
	}
	require.Zero(t, measureTransientRate(1000, 60))
	require.InDelta(t, -1000, measureTransientRate(0, 2), 100, "a stall")
	require.InDelta(t, 500, measureTransientRate(1500, 3), 50)
	require.Zero(t, average.GetTransientRate(1500, ReplicaSetLoad{IsOverloaded: true}))
	require.InDelta(t, 0, measureTransientRate(1500, 120), 20)
	require.Zero(t, measureTransientRate(6000, 3), "a jump")
}

func TestTransientLoadMovesNoLeadership(t *testing.T) {
	m := newModel(t, 30, 1, 1, 1)
	for index := range m.Shards[1:] {
		shard := &m.Shards[index+1]
		if shard.Load.Rate = 200; shard.Leader == 1 {
			shard.Load.Rate, shard.TransientRate = 390, 190
		}
	}
	require.Empty(t, m.plan())
	for index := range m.Shards {
		m.Shards[index].TransientRate = 0
	}
	require.NotEmpty(t, m.plan())
}

func TestRecentlySlowNodeGetsLeadershipsOnlyFromBusyOrEquallySlowNodes(t *testing.T) {
	var meter SlownessMeter
	for range 20 {
		meter.AddSample(true, time.Second)
	}
	countLeaderships := func(modifyPeer func(*NodeView)) int {
		m := newModelAfterOutage(t)
		m.Nodes[0].Slowness = meter.GetSlowness()
		modifyPeer(&m.Nodes[1])
		modifyPeer(&m.Nodes[2])
		m.converge(t)
		return m.countLeaders()[0]
	}
	require.Zero(t, countLeaderships(func(*NodeView) {}))
	require.InDelta(t, 10, countLeaderships(func(peer *NodeView) { peer.Utilization = 0.75 }), 3)
	require.InDelta(t, 10, countLeaderships(func(peer *NodeView) { peer.Slowness = meter.GetSlowness() }), 3)
	for range 200 {
		meter.AddSample(false, time.Second)
	}
	require.InDelta(t, 10, countLeaderships(func(*NodeView) {}), 3)
}

func TestCapacityHasHysteresis(t *testing.T) {
	m := newEvenLoadModel(t, 1)
	m.Nodes[0].Capacity, m.Nodes[0].Utilization = 0.45, 0.5
	require.Empty(t, m.plan(), "a node that is no longer busy keeps its leaderships")
	m.Nodes[0].Utilization = 1
	m.converge(t)
	m.Nodes[0].Capacity = 0.55
	require.Empty(t, m.plan(), "a fifth shard would leave no margin")
	m.Nodes[0].Capacity = 0.6
	require.Len(t, m.plan(), 1)
}

func TestColdShardsStayWithABusyLeader(t *testing.T) {
	m := newEvenLoadModel(t, 1)
	hotCount := 0
	for index := range m.Shards[1:] {
		shard := &m.Shards[index+1]
		if shard.Load.Rate = 5; shard.Leader == 1 && hotCount < 4 {
			shard.Load.Rate, shard.WasTransferred = 1000, true
			hotCount++
		}
	}
	for _, planned := range m.plan() {
		require.NotEqual(t, wire.Operation_OPERATION_TRANSFER_LEADER, planned.Operation)
	}
}

func TestReturnedNodeGainsLeadershipsGradually(t *testing.T) {
	m, now := newModelAfterOutage(t), time.Unix(0, 0)
	m.Nodes[0].IsWarmingUp = true
	var meter GainMeter
	var leaderCounts []int
	for range 10 {
		previousCount := m.countLeaders()[0]
		m.Nodes[0].GainedRate = meter.GetGainedRate(now)
		m.applyPass(t)
		meter.AddTransfer(1000*float64(m.countLeaders()[0]-previousCount), now)
		leaderCounts, now = append(leaderCounts, m.countLeaders()[0]), now.Add(time.Second)
	}
	require.Equal(t, 3, leaderCounts[0])
	require.LessOrEqual(t, leaderCounts[2], 6)
	require.GreaterOrEqual(t, leaderCounts[9], 7)
}

func TestHoldAndProbationLastUnderTenMinutes(t *testing.T) {
	for hold := 4 * time.Second; hold <= 10*time.Minute; hold += 4 * time.Second {
		meter, elapsed := SlownessMeter{share: 1}, time.Duration(0)
		for ; elapsed < hold || meter.GetSlowness() > 0; elapsed += time.Second {
			meter.AddSample(elapsed < hold, time.Second)
		}
		require.LessOrEqual(t, elapsed, 10*time.Minute+time.Second, "hold %v", hold)
	}
}
