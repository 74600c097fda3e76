package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// makeSample returns that of a node that leads rate, and follows twice as much. A writeLatency of 0 means no writes.
func makeSample(rate float64, machineUtilization float32, writeLatency time.Duration) NodeSample {
	metrics := &wire.NodeMetrics{MachineUtilization: machineUtilization}
	if writeLatency > 0 {
		metrics.WriteRates = make([]float32, store.LatencyBucketCount+1)
		index := 0
		for store.GetLatencyBound(index) < writeLatency {
			index++
		}
		metrics.WriteRates[index] = 100
	}
	return NodeSample{Metrics: metrics, LeaderRate: rate, ReplicaRate: 3 * rate}
}

// measureSpeed runs meter beside 20 others, and returns its speed.
func measureSpeed(meter *NodeMeter, own, others NodeSample, duration time.Duration) float64 {
	meter.SetSample(own)
	meters := []*NodeMeter{meter}
	for range 20 {
		meters = append(meters, &NodeMeter{sample: others})
	}
	for range duration / time.Second {
		UpdateMeters(meters, time.Second)
	}
	return meter.GetSpeed()
}

func TestOnlyANodeThatRunsOutOfIdleTimeIsSlow(t *testing.T) {
	typical, saturated, copying := makeSample(1500, 0.6, 0), makeSample(1500, 0.95, 0), makeSample(1500, 0.95, 0)
	copying.IsCopying = true
	require.InDelta(t, 0.3, measureSpeed(&NodeMeter{}, saturated, typical, time.Minute), 0.05)
	for name, samples := range map[string][2]NodeSample{
		"every node is saturated":        {makeSample(1500, 1, 0), makeSample(1500, 0.99, 0)},
		"the node is not busy":           {makeSample(1500, 0.6, 0), makeSample(1500, 0.1, 0)},
		"its load explains its CPU time": {makeSample(3000, 1, 0), typical},
		"it waits for its followers":     {makeSample(1500, 0.4, time.Second), typical},
		"it receives Raft snapshots":     {copying, typical},
		"other work delays no write":     {makeSample(0, 1, 0), makeSample(1500, 1, time.Millisecond)},
		"the cluster has almost no load": {makeSample(10, 1, 0), makeSample(10, 0.1, 0)},
	} {
		require.InDelta(t, 1, measureSpeed(&NodeMeter{}, samples[0], samples[1], time.Minute), 1e-9, name)
	}
}

func TestRelievedNodeRegainsItsSpeedGradually(t *testing.T) {
	meter, typical := &NodeMeter{}, makeSample(1500, 0.6, 0)
	speed := measureSpeed(meter, makeSample(1500, 0.95, 0), typical, time.Minute)
	require.InEpsilon(t, 2*speed, measureSpeed(meter, makeSample(400, 0.5, 0), typical, speedDoublingTime), 0.1)
}

func TestSlowNodeLeadsLessAndItsReplicaSetHoldsLess(t *testing.T) {
	m := newModel(t, 120, 2, 2, 2)
	for index := range m.Shards[1:] {
		m.Shards[index+1].Load.Rate = 100
	}
	m.Nodes[0].Slowdown = 0.3
	require.Zero(t, m.converge(t), "no node is busy")
	require.Less(t, m.countLeaders()[0], 15, "of 20 at the start")
	m.Nodes[0].Slowdown = 0.8
	m.setBusy()
	m.converge(t)
	require.InDelta(t, 30, m.countReplicas(1), 4, "a follower has 3/5 of the load, so the set has a third of the other's speed")
	require.Zero(t, m.countLeaders()[0])
}

func TestCooldownGrowsWithEachMoveUntilTheShardRests(t *testing.T) {
	var backoff MoveBackoff
	now := time.Unix(1_800_000_000, 0)
	measureCooldown := func() (seconds int) {
		for backoff.ObserveMove(now, 64*time.Second); backoff.IsActive(now); now = now.Add(time.Second) {
			seconds++
		}
		return seconds
	}
	for _, expected := range []int{1, 4, 16, 64, 64} {
		require.Equal(t, expected, measureCooldown())
	}
	now = now.Add(64 * time.Second)
	require.Equal(t, 1, measureCooldown())
}
