package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestStealShareFollowsOnlyALastingContention(t *testing.T) {
	var meter StealMeter
	measureShare := func(steal, machine float32, duration time.Duration) float64 {
		for range duration / time.Second {
			meter.AddSample(&wire.NodeMetrics{StealUtilization: steal, MachineUtilization: machine}, time.Second)
		}
		return meter.GetShare()
	}
	require.Zero(t, measureShare(0.04, 0.05, time.Hour), "an idle machine")
	require.Zero(t, measureShare(0, 0.8, time.Hour))
	require.Zero(t, measureShare(0.4, 0.8, 20*time.Second))
	require.InDelta(t, 0.4, measureShare(0.32, 0.8, 10*time.Minute), stealStep)
	require.LessOrEqual(t, measureShare(0.9, 1, time.Hour), maxStealShare)
	require.Zero(t, measureShare(0, 0.8, 10*time.Minute))
}

func TestReplicaSetWithAContendedNodeGetsLessLoad(t *testing.T) {
	m := newEvenLoadModel(t, 4)
	m.Nodes[0].StealShare = 0.5
	require.NotZero(t, m.converge(t))
	require.InDelta(t, 120*5/23.0, m.countReplicas(1), 1.5, "one of four sets has 5/6 of the speed")
	for _, shard := range m.Shards {
		require.Equal(t, 3, m.countZones(shard.Descriptor))
	}
	require.Zero(t, m.converge(t))
}

func TestEquallyContendedNodesCauseNoMove(t *testing.T) {
	m := newEvenLoadModel(t, 4)
	for index := range m.Nodes {
		m.Nodes[index].StealShare = 0.5
	}
	require.Zero(t, m.converge(t))
}
