package controller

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
	for index := range m.shards[1:] {
		shard := &m.shards[index+1]
		start, rate := end, 0.0
		for ; end < len(l.keys) && shard.descriptor.Span().Contains(l.keys[end].Tenant(), l.keys[end].UserKey()); end++ {
			rate += l.rates[end]
		}
		shard.load.rate, shard.load.loadSplitKey = max(0, rate+noise*l.random.NormFloat64()*math.Sqrt(rate/4)), nil
		for point, leftRate := start, 0.0; point < end && leftRate < 0.8*rate; point++ {
			if leftRate >= 0.4*rate {
				shard.load.loadSplitKey = l.keys[point]
				break
			}
			leftRate += l.rates[point]
		}
	}
}

// setBusy makes every node fully utilized, and for long enough to justify any copy.
func (m *model) setBusy() {
	for index := range m.nodes {
		m.nodes[index].utilization = 1
	}
	for index := range m.shards {
		m.shards[index].busyFor = time.Hour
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
	input := m.planInput
	input.shards = slices.Clone(m.shards)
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
	for _, shard := range m.shards {
		descriptors = append(descriptors, shard.descriptor)
	}
	return countPeers(descriptors)
}

func (m *model) requireBalanced(t *testing.T, event string) {
	t.Helper()
	replicas, leaderLoad := m.measureDeviations()
	t.Logf("%s: %d shards, deviations %.2f (replicas) and %.2f (leader load), at most %d peers, actions %v",
		event, len(m.shards)-1, replicas, leaderLoad, m.countPeers(), m.operationCounts)
	clear(m.operationCounts)
	require.LessOrEqual(t, leaderLoad, 0.15, event)
	for _, shard := range m.shards {
		require.Equal(t, 3, m.countZones(shard.descriptor))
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
			require.LessOrEqual(t, actionCount, len(m.shards)/5, "in 30 passes")
			clear(m.operationCounts)
			for _, zone := range []string{"a", "b", "c"} {
				m.addNode(zone)
			}
			share := float64(3*len(m.shards)) / float64(len(m.nodes))
			load.converge(t, m)
			m.requireBalanced(t, "three nodes joined")
			require.GreaterOrEqual(t, float64(m.countReplicas(keyspace.NodeID(len(m.nodes)))), 0.85*share)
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
		m.shards[index].load.sizeBytes = 400 << 20
	}
	require.Zero(t, m.converge(t), "no disk is at risk")
	for index := range m.nodes {
		m.nodes[index].availableBytes = 8 << 30
	}
	m.converge(t)
	for _, node := range newPlanner(m.planInput).active {
		require.InEpsilon(t, 30*(400<<20)+60*DefaultSplitBytes/baseSizeDivisor, node.totals[metricSize], 0.15)
	}
}

func TestUnfitNodeGetsNoReplica(t *testing.T) {
	m := newModel(t, 60, 2, 2, 2)
	m.addNode("a")
	m.addNode("a")
	m.nodes[6].isDiskFull = true
	m.nodes[7].isClockUnhealthy, m.nodes[7].isSettled = true, false
	m.setState(nodeDead, 1)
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
	require.Greater(t, len(m.shards), 13)
	for index := range m.shards {
		m.shards[index].load, m.shards[index].isCold = shardLoad{hasSize: true, sizeBytes: DefaultSplitBytes / 8}, true
	}
	m.converge(t)
	require.Zero(t, m.operationCounts[wire.Operation_OPERATION_MERGE])
	for index := range m.shards {
		m.shards[index].load.sizeBytes = 0
	}
	m.converge(t)
	require.Len(t, m.shards, 13)
}

func TestBalancingConvergesForAnyLoad(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := newModel(t, rapid.IntRange(1, 60).Draw(t, "shardCount"), rapid.SliceOfN(rapid.IntRange(1, 4), 1, 5).Draw(t, "zoneSizes")...)
		for index := range m.shards {
			load := &m.shards[index].load
			load.rate, load.sizeBytes = float64(rapid.IntRange(0, 5000).Draw(t, "rate")), rapid.Uint64Range(0, 1<<29).Draw(t, "size")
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
	m.nodes[m.shards[0].leader-1].mode = wire.NodeMode_NODE_MODE_DRAINED
	drained := m.shards[0].leader
	require.Zero(t, m.converge(t))
	require.False(t, slices.ContainsFunc(m.shards, func(shard shardView) bool { return shard.leader == drained }))
}

func TestDecommissionKeepsThreeZones(t *testing.T) {
	m := newModel(t, 30, 2, 2, 1)
	for _, id := range []keyspace.NodeID{1, 3, 5} {
		m.nodes[id-1].mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
		m.converge(t)
	}
	require.Zero(t, m.countReplicas(1)+m.countReplicas(3))
	for _, shard := range m.shards {
		require.Len(t, shard.descriptor.Replicas, 3)
		require.Equal(t, 3, m.countZones(shard.descriptor))
	}
	p := newPlanner(m.planInput)
	require.Contains(t, p.findBlocker(&p.shards[1], p.getNode(5)), `in zone "c"`)
}

func TestLoadSplitKeyMustDivideLaterRequests(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	selectKey := func(draw func(index int) (keyspace.TenantID, int)) keyspace.Key {
		var samples []keyspace.Key
		for index := range 256 {
			tenant, number := draw(index)
			samples = append(samples, keyspace.MakeKey(tenant, fmt.Appendf(nil, "%06d", number)))
		}
		return selectLoadSplitKey(samples, nil)
	}
	require.NotNil(t, selectKey(func(int) (keyspace.TenantID, int) { return 1, random.IntN(1000) }))
	require.Equal(t, keyspace.MakeKey(1, nil), selectKey(func(index int) (keyspace.TenantID, int) {
		return keyspace.TenantID(1 + index%2), random.IntN(1000)
	}), "a tenant boundary")
	require.Nil(t, selectKey(func(index int) (keyspace.TenantID, int) { return 1, 10*index + random.IntN(100) }), "increasing keys")
	require.Nil(t, selectKey(func(index int) (keyspace.TenantID, int) {
		if index%10 == 0 {
			return 1, random.IntN(1000)
		}
		return 1, 500
	}), "one hot key")
}

func TestCatalogReportsDisplaceOtherLoad(t *testing.T) {
	plan := makePlan(t, 4, 20, 20, 20)
	c := loadPlan(plan, 1)
	require.InDelta(t, 60*reportCost, newPlacer(c).buildShardView(c.shards[0], startTime).load.rate, 0.01)

	m, load := newModel(t, 400, 20, 20, 20), newZipfLoad(9000, 60_000)
	m.shards[0].load.rate = 600
	load.converge(t, m)
	var ledRate float64
	for _, shard := range m.shards[1:] {
		if shard.leader == m.shards[0].leader {
			ledRate += shard.load.rate
		}
	}
	require.Less(t, ledRate, 600+minRateTolerance*1000, "three nodes share 3,000 and the catalog's 600")
}

func TestShiftingLoadAddsNoPeer(t *testing.T) {
	m, random := newModel(t, 400, 20, 20, 20), rand.New(rand.NewPCG(1, 2))
	m.setBusy()
	for range 20 {
		for index := range m.shards[1:] {
			m.shards[index+1].load.rate = 30 * math.Exp(1.5*random.NormFloat64())
		}
		m.applyPass(t)
	}
	m.converge(t)
	require.Equal(t, 2, m.countPeers())
}

func TestOverloadedNodeKeepsItsCoolShards(t *testing.T) {
	m := newModel(t, 400, 20, 20, 20)
	for index := range m.shards[1:] {
		m.shards[index+1].load.rate = 30
	}
	m.shards[1].load.rate = 6000
	m.setBusy()
	require.Zero(t, m.converge(t))
}

func TestErrorOfASizeEstimateMovesNothing(t *testing.T) {
	m := newModel(t, 12, 2, 2, 2)
	m.policy.SplitBytes, m.shards[1].load.sizeBytes = 8<<10, 95<<10
	m.nodes[0].availableBytes = 1
	require.Empty(t, m.plan())
}
