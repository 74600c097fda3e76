package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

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
	for excessRatio, delay := range map[float64]time.Duration{0: headroomDelay, 2: headroomDelay / 4} {
		m := newModel(t, 16, 2, 2, 2)
		m.setBusy()
		countMoves := func(busyFor time.Duration) int {
			for index := 1; index <= 8; index++ {
				m.Shards[index].Load.Rate, m.Shards[index].Load.SizeBytes, m.Shards[index].BusyFor = 1000, 160<<20, busyFor
				m.Shards[index].Nodes.excessRatio = excessRatio
			}
			return m.converge(t)
		}
		require.Zero(t, countMoves(delay+7*time.Second), "excessRatio %v", excessRatio)
		require.Equal(t, 4*3, countMoves(delay+8*time.Second), "excessRatio %v", excessRatio)
	}
}

func TestGrowthMovesNothingOnceTheNewNodeHasItsShare(t *testing.T) {
	m := newModel(t, 60, 2, 2, 2)
	id := m.addNode("a")
	m.applyPass(t)
	require.True(t, m.Nodes[id-1].IsFilling)
	m.converge(t)
	for index := range m.Shards {
		if shard := &m.Shards[index]; shard.Descriptor.FindByNode(id) == nil {
			shard.Load.SizeBytes = 400 << 20
		}
	}
	require.Zero(t, m.converge(t))
}

func TestDegradedNodeGetsNoLeadershipAndCausesNoMove(t *testing.T) {
	m := newModel(t, 120, 2, 2, 2)
	for index := range m.Shards {
		m.Shards[index].Load.Rate = 100
	}
	m.setBusy()
	m.setState(NodeSilent, 1)
	m.setState(NodeLive, 1)
	m.Nodes[0].IsDegraded = true
	require.Zero(t, m.converge(t))
	require.Zero(t, m.countLeaders()[0])
	m.Nodes[0].IsDegraded = false
	require.Zero(t, m.converge(t))
	require.InDelta(t, 20, m.countLeaders()[0], 2)
}

func TestNodeGetsNoLeadershipWhileItCatchesUp(t *testing.T) {
	m := newModel(t, 120, 2, 2, 2)
	m.setState(NodeSilent, 1)
	m.setState(NodeLive, 1)
	countLeaderships := func(isCatchingUp bool) int {
		m.Nodes[0].IsCatchingUp = isCatchingUp
		m.converge(t)
		return m.countLeaders()[0]
	}
	require.Zero(t, countLeaderships(true))
	require.InDelta(t, 20, countLeaderships(false), 2)
}

// newModelAfterOutage returns a cluster under load whose node 1 has returned, and leads nothing.
func newModelAfterOutage(t *testing.T) *model {
	m := newModel(t, 30, 1, 1, 1)
	for index := range m.Shards {
		m.Shards[index].Load.Rate = 1000
	}
	m.setState(NodeSilent, 1)
	m.converge(t)
	m.setState(NodeLive, 1)
	return m
}

func TestBusyNodesHandOverEachShardThatHasCaughtUp(t *testing.T) {
	m := newModelAfterOutage(t)
	m.Nodes[0].IsCatchingUp = true
	m.CaughtUpShards = map[keyspace.NodeID][]uint64{1: {m.Shards[3].Descriptor.ShardId, m.Shards[20].Descriptor.ShardId}}
	m.converge(t)
	require.Zero(t, m.countLeaders()[0], "nodes with spare capacity keep their leaderships")

	m.setBusy()
	m.converge(t)
	require.Equal(t, 2, m.countLeaders()[0])
	require.Equal(t, []keyspace.NodeID{1, 1}, []keyspace.NodeID{m.Shards[3].Leader, m.Shards[20].Leader})

	for _, shard := range m.Shards {
		m.CaughtUpShards[1] = append(m.CaughtUpShards[1], shard.Descriptor.ShardId)
	}
	m.converge(t)
	require.InDelta(t, 10, m.countLeaders()[0], 1)
}

func TestNodeGetsNoLeadershipWhileOnlyItDelaysWrites(t *testing.T) {
	m := newModelAfterOutage(t)
	m.Nodes[0].DelaysWrites = true
	m.converge(t)
	require.Zero(t, m.countLeaders()[0])

	m.Nodes[1].DelaysWrites, m.Nodes[2].DelaysWrites = true, true
	m.converge(t)
	require.InDelta(t, 10, m.countLeaders()[0], 3)
}
