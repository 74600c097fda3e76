package placement

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// zipfLoad is a Zipf 1.0 load over tenants, as points in key order with equal rates within a tenant.
type zipfLoad struct {
	keys   []keyspace.Key
	rates  []float64
	random *rand.Rand
}

func newZipfLoad(tenantCount int, totalRate float64) *zipfLoad {
	load, rates := &zipfLoad{random: rand.New(rand.NewPCG(1, 2))}, map[keyspace.TenantID]float64{}
	for rank := 1; rank <= tenantCount; rank++ {
		pointCount := 1 + 2048/rank
		rates[keyspace.TenantID(rank)] = totalRate / (math.Log(float64(tenantCount)) + 0.5772) / float64(rank*pointCount)
		for point := range pointCount {
			load.keys = append(load.keys, keyspace.MakeKey(keyspace.TenantID(rank), binary.BigEndian.AppendUint16(nil, uint16(point))))
		}
	}
	slices.SortFunc(load.keys, func(a, b keyspace.Key) int { return bytes.Compare(a, b) })
	for _, key := range load.keys {
		load.rates = append(load.rates, rates[key.Tenant()])
	}
	return load
}

// measure sets each shard's rate and split key. A noise of 1 is that of random arrivals counted over 4 s.
func (l *zipfLoad) measure(m *model, noise float64) {
	end := 0
	for index := range m.Shards[1:] {
		shard := &m.Shards[index+1]
		start, rate := end, 0.0
		for ; end < len(l.keys) && shard.Descriptor.Span().Contains(l.keys[end].Tenant(), l.keys[end].UserKey()); end++ {
			rate += l.rates[end]
		}
		shard.Load.Rate, shard.Load.LoadSplitKey = max(0, rate+noise*l.random.NormFloat64()*math.Sqrt(rate/4)), nil
		for point, leftRate := start, 0.0; point < end && leftRate < 0.8*rate; point++ {
			if leftRate >= 0.4*rate {
				shard.Load.LoadSplitKey = l.keys[point]
				break
			}
			leftRate += l.rates[point]
		}
	}
}

// setBusy makes every node fully utilized, and for long enough to justify any copy.
func (m *model) setBusy() {
	for index := range m.Nodes {
		m.Nodes[index].Utilization = 1
	}
	for index := range m.Shards {
		m.Shards[index].BusyFor = time.Hour
	}
}

// converge applies passes on busy nodes until one is empty, and returns their number.
func (l *zipfLoad) converge(t *testing.T, m *model) (passCount int) {
	m.setBusy()
	m.endCooldowns()
	for l.measure(m, 0); m.applyPass(t) > 0; l.measure(m, 0) {
		passCount++
		require.Less(t, passCount, 1000, "the planner does not converge")
	}
	return passCount
}

// measureDeviations returns the largest relative deviation from the mean, over live nodes, of the replica count and of the leader load.
func (m *model) measureDeviations() (replicas, leaderLoad float64) {
	input := m.Input
	input.Shards = slices.Clone(m.Shards)
	p := newPlanner(input)
	meanCount := float64(p.replicaCount) / float64(len(p.active))
	for _, node := range p.active {
		replicas = max(replicas, math.Abs(float64(node.replicaCount)/meanCount-1))
		leaderLoad = max(leaderLoad, math.Abs(node.leaderRate-p.meanRate)/max(p.meanRate, 1))
	}
	return replicas, leaderLoad
}

func (m *model) countPeers() int {
	var descriptors []*wire.Descriptor
	for _, shard := range m.Shards {
		descriptors = append(descriptors, shard.Descriptor)
	}
	return countPeers(descriptors)
}

func (m *model) requireBalanced(t *testing.T, event string) {
	t.Helper()
	replicas, leaderLoad := m.measureDeviations()
	t.Logf("%s: %d shards, deviations %.2f (replicas) and %.2f (leader load), at most %d peers, actions %v",
		event, len(m.Shards)-1, replicas, leaderLoad, m.countPeers(), m.operationCounts)
	clear(m.operationCounts)
	require.LessOrEqual(t, leaderLoad, 0.15, event)
	for _, shard := range m.Shards {
		require.Equal(t, 3, m.countZones(shard.Descriptor))
	}
}

func TestZipfLoadIsBalancedAndStableUnderNoise(t *testing.T) {
	for _, shape := range []struct {
		zoneSize, shardCount int
		totalRate            float64
	}{{1, 16, 300_000}, {6, 120, 100_000}, {20, 4000, 60_000}, {200, 4000, 800_000}} {
		t.Run(fmt.Sprint(3*shape.zoneSize, " nodes"), func(t *testing.T) {
			m, load := newModel(t, shape.shardCount, shape.zoneSize, shape.zoneSize, shape.zoneSize), newZipfLoad(9000, shape.totalRate)
			m.requireBalanced(t, fmt.Sprint(load.converge(t, m), " passes"))
			actionCount := 0
			for range 30 {
				load.measure(m, 1)
				actionCount += m.applyPass(t)
			}
			t.Log("actions under noise:", m.operationCounts)
			require.LessOrEqual(t, actionCount, len(m.Shards)/5, "in 30 passes")
			clear(m.operationCounts)
			for _, zone := range []string{"a", "b", "c"} {
				m.addNode(zone)
			}
			share := float64(3*len(m.Shards)) / float64(len(m.Nodes))
			load.converge(t, m)
			m.requireBalanced(t, "three nodes joined")
			require.GreaterOrEqual(t, float64(m.countReplicas(keyspace.NodeID(len(m.Nodes)))), 0.85*share)
		})
	}
}

func TestNewNodeTakesItsShare(t *testing.T) {
	for _, zoneSize := range []int{6, 200} {
		m := newModel(t, 20*zoneSize, zoneSize, zoneSize, zoneSize)
		id := m.addNode("a")
		m.converge(t)
		t.Log(m.countReplicas(id), "replicas,", m.countPeers(), "peers,", m.operationCounts)
		require.InEpsilon(t, float64(20*zoneSize)/float64(zoneSize+1), m.countReplicas(id), 0.15)
		require.LessOrEqual(t, m.countPeers(), 12)
		require.GreaterOrEqual(t, m.countLeaders()[id-1], 5)
	}
}

func TestReplicasAreBalancedBySize(t *testing.T) {
	m := newModel(t, 120, 2, 2, 2)
	for index := 1; index <= 60; index++ {
		m.Shards[index].Load.SizeBytes = 400 << 20
	}
	require.Zero(t, m.converge(t), "no disk is at risk")
	for index := range m.Nodes {
		m.Nodes[index].AvailableBytes = 8 << 30
	}
	m.converge(t)
	for _, node := range newPlanner(m.Input).active {
		require.InEpsilon(t, 30*(400<<20)+60*DefaultSplitBytes/baseSizeDivisor, node.totals[metricSize], 0.15)
	}
}

func TestUnfitNodeGetsNoReplica(t *testing.T) {
	m := newModel(t, 60, 2, 2, 2)
	m.addNode("a")
	m.addNode("a")
	m.Nodes[6].IsDiskFull = true
	m.Nodes[7].IsClockUnhealthy, m.Nodes[7].IsSettled = true, false
	m.setState(NodeDead, 1)
	require.Equal(t, 30, m.converge(t))
	require.Zero(t, m.countReplicas(7)+m.countReplicas(8))
}

func TestLightLoadCausesNoSplit(t *testing.T) {
	m := newModel(t, 12, 2, 2, 2)
	newZipfLoad(1, 0.5*DefaultBusyRate*0.5772).converge(t, m)
	require.Empty(t, m.operationCounts)
}

func TestMergesUndoSplitsButKeepTheInitialShards(t *testing.T) {
	m := newModel(t, 12, 2, 2, 2)
	newZipfLoad(100, 100_000).converge(t, m)
	require.Greater(t, len(m.Shards), 13)
	for index := range m.Shards {
		m.Shards[index].Load, m.Shards[index].IsCold = ShardLoad{HasSize: true, SizeBytes: DefaultSplitBytes / 8}, true
	}
	m.converge(t)
	require.Zero(t, m.operationCounts[wire.Operation_OPERATION_MERGE])
	for index := range m.Shards {
		m.Shards[index].Load.SizeBytes = 0
	}
	m.converge(t)
	require.Len(t, m.Shards, 13)
}

func TestBalancingConvergesForAnyLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, rapid.IntRange(1, 60).Draw(t, "shardCount"), rapid.SliceOfN(rapid.IntRange(1, 4), 1, 5).Draw(t, "zoneSizes")...)
		for index := range m.Shards {
			load := &m.Shards[index].Load
			load.Rate, load.SizeBytes = float64(rapid.IntRange(0, 5000).Draw(t, "rate")), rapid.Uint64Range(0, 1<<29).Draw(t, "size")
		}
		for _, zone := range rapid.SliceOfN(rapid.SampledFrom([]string{"a", "b", "f"}), 0, 3).Draw(t, "joins") {
			m.addNode(zone)
		}
		m.setBusy()
		m.converge(t)
	})
}

func TestDrainedNodeLeadsNothing(t *testing.T) {
	m := newModel(t, 30, 1, 1, 1)
	m.Nodes[m.Shards[0].Leader-1].Mode = wire.NodeMode_NODE_MODE_DRAINED
	drained := m.Shards[0].Leader
	require.Zero(t, m.converge(t))
	require.False(t, slices.ContainsFunc(m.Shards, func(shard ShardView) bool { return shard.Leader == drained }))
}

func TestDecommissionKeepsThreeZones(t *testing.T) {
	m := newModel(t, 30, 2, 2, 1)
	for _, id := range []keyspace.NodeID{1, 3, 5} {
		m.Nodes[id-1].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
		m.converge(t)
	}
	require.Zero(t, m.countReplicas(1)+m.countReplicas(3))
	for _, shard := range m.Shards {
		require.Len(t, shard.Descriptor.Replicas, 3)
		require.Equal(t, 3, m.countZones(shard.Descriptor))
	}
	p := newPlanner(m.Input)
	require.Contains(t, p.findBlocker(&p.Shards[1], p.getNode(5)), `in zone "c"`)
}

func TestCatalogReportsDisplaceOtherLoad(t *testing.T) {
	m, load := newModel(t, 400, 20, 20, 20), newZipfLoad(9000, 60_000)
	m.Shards[0].Load.Rate = 600
	load.converge(t, m)
	var ledRate float64
	for _, shard := range m.Shards[1:] {
		if shard.Leader == m.Shards[0].Leader {
			ledRate += shard.Load.Rate
		}
	}
	require.Less(t, ledRate, 600+minRateTolerance*1000, "three nodes share 3,000 and the catalog's 600")
}

func TestShiftingLoadAddsNoPeer(t *testing.T) {
	m, random := newModel(t, 400, 20, 20, 20), rand.New(rand.NewPCG(1, 2))
	m.setBusy()
	for range 20 {
		for index := range m.Shards[1:] {
			m.Shards[index+1].Load.Rate = 30 * math.Exp(1.5*random.NormFloat64())
		}
		m.applyPass(t)
	}
	m.converge(t)
	require.Equal(t, 2, m.countPeers())
}

func TestOverloadedNodeKeepsItsCoolShards(t *testing.T) {
	m := newModel(t, 400, 20, 20, 20)
	for index := range m.Shards[1:] {
		m.Shards[index+1].Load.Rate = 30
	}
	m.Shards[1].Load.Rate = 6000
	m.setBusy()
	require.Zero(t, m.converge(t))
}

func TestErrorOfASizeEstimateMovesNothing(t *testing.T) {
	m := newModel(t, 12, 2, 2, 2)
	m.Policy.SplitBytes, m.Shards[1].Load.SizeBytes = 8<<10, 95<<10
	m.Nodes[0].AvailableBytes = 1
	require.Empty(t, m.plan())
}

func TestPauseLeavesOnlyRepairsDrainsAndSplitsForSize(t *testing.T) {
	m, load := newModel(t, 12, 3, 3, 3), newZipfLoad(100, 100_000)
	m.IsBalancingPaused = true
	added := m.addNode("b")
	load.converge(t, m)
	require.Empty(t, m.operationCounts)

	m.Shards[1].Load.SizeBytes, m.Shards[1].Load.SizeSplitKey = DefaultSplitBytes+1, keyspace.Key(append(m.Shards[1].Descriptor.StartKey, 'm'))
	m.setState(NodeDead, 1)
	m.Nodes[6].Mode, m.Nodes[7].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED, wire.NodeMode_NODE_MODE_DRAINED
	m.converge(t)
	require.Equal(t, []int{0, 0, 0}, []int{m.countReplicas(1), m.countReplicas(7), m.countLeaders()[7]})
	require.Equal(t, 1, m.operationCounts[wire.Operation_OPERATION_SPLIT])
	require.Zero(t, m.countReplicas(added))

	m.IsBalancingPaused = false
	load.converge(t, m)
	require.NotZero(t, m.countReplicas(added))
}

// The empty nodes lower the mean, so no node that can receive is below it, and only the search for a target plans a move.
func TestEmptyDegradedNodesHideNoOtherTarget(t *testing.T) {
	const fullest keyspace.NodeID = 1
	m := newModel(t, 40, 2, 2, 2)
	for _, node := range slices.Clone(m.Nodes) {
		for range maxCandidatePartners / 2 {
			id := m.addNode(node.Zone)
			m.Nodes[id-1].IsDegraded = true
		}
	}
	for index := range m.Shards[1:] {
		shard := &m.Shards[index+1]
		if shard.IsPresplit = true; shard.Descriptor.FindByNode(fullest) != nil {
			shard.Load.SizeBytes = m.Policy.SplitBytes / baseSizeDivisor
		}
	}
	initialCount := m.countReplicas(fullest)
	m.converge(t)
	require.Less(t, m.countReplicas(fullest), initialCount)
	for _, node := range m.Nodes {
		require.Equal(t, node.IsDegraded, m.countReplicas(node.ID) == 0, "node %d", node.ID)
	}
}

func TestNewNodeKeepsFillingAfterItsZoneWasBrieflyInactive(t *testing.T) {
	m := newModel(t, 300, 1, 1, 1)
	added := m.addNode("c")
	m.applyPass(t)
	m.setState(NodeSilent, 3)
	m.converge(t)
	m.setState(NodeLive, 3)
	m.converge(t)
	require.InDelta(t, 150, m.countReplicas(added), 20)
}

func TestRequestedSplitsLeaveNoRunOfNeighboursOnOneNode(t *testing.T) {
	m := newModel(t, 10, 10, 10, 10)
	last := len(m.Shards) - 1
	for number := range 200 {
		parent := &m.Shards[len(m.Shards)-1]
		key := binary.BigEndian.AppendUint16(slices.Clone(m.Shards[last].Descriptor.StartKey), uint16(number+1))
		right := *parent
		parent.Descriptor, right.Descriptor = SplitDescriptor(parent.Descriptor, key, uint64(len(m.Shards)+1))
		right.IsPresplit, right.Load.SizeBytes = true, uint64(8000-number)
		m.Shards = append(m.Shards, right)
	}
	m.converge(t)
	for _, node := range m.Nodes {
		runLength := 0
		for _, shard := range m.Shards {
			if runLength++; shard.Descriptor.FindByNode(node.ID) == nil {
				runLength = 0
			}
			require.LessOrEqual(t, runLength, 4, "consecutive shards on node %d", node.ID)
		}
	}
}

func TestNeighbourOnOtherNodesDoesNotPreventAMerge(t *testing.T) {
	m := newModel(t, 4, 2, 2, 2)
	m.LastInitialShard = 3
	for index := range m.Shards[2:] {
		m.Shards[index+2].Load.SizeBytes, m.Shards[index+2].IsCold = 2*m.Policy.GetCheapCopyBytes(), true
	}
	require.Zero(t, m.converge(t))
	require.Equal(t, 1, m.operationCounts[wire.Operation_OPERATION_MERGE])
}
