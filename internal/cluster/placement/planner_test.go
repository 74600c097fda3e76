package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

// model is a cluster in which every action completes before the next pass. Node i has index i-1.
type model struct {
	Input
	lastShardID uint64
	// operationCounts counts the actions applied.
	operationCounts map[wire.Operation]int
}

func newModel(t require.TestingT, shardCount int, zoneSizes ...int) *model {
	plan, m := makePlan(t, shardCount, zoneSizes...), &model{lastShardID: uint64(shardCount + 1), operationCounts: map[wire.Operation]int{}}
	m.Policy, m.LastInitialShard = Policy{}.ApplyDefaults(), keyspace.ShardID(m.lastShardID)
	for _, node := range plan.Nodes {
		m.addNode(node.Zone)
	}
	for _, descriptor := range plan.Shards {
		m.Shards = append(m.Shards, ShardView{
			Descriptor: descriptor, Leader: descriptor.Replicas[0].Node(), IsReady: true, Load: ShardLoad{HasSize: true},
		})
	}
	return m
}

func (m *model) addNode(zone string) keyspace.NodeID {
	id := keyspace.NodeID(len(m.Nodes) + 1)
	m.Nodes = append(m.Nodes, NodeView{ID: id, Zone: zone, IsSettled: true})
	return id
}

func (m *model) isLive(id keyspace.NodeID) bool { return m.Nodes[id-1].State == NodeLive }

// setState also holds the elections that follow.
func (m *model) setState(state NodeState, ids ...keyspace.NodeID) {
	for _, id := range ids {
		m.Nodes[id-1].State, m.Nodes[id-1].IsSettled = state, state == NodeLive
	}
	for index := range m.Shards {
		shard := &m.Shards[index]
		live := slices.DeleteFunc(slices.Clone(shard.Descriptor.Replicas), func(replica *wire.Replica) bool { return !m.isLive(replica.Node()) })
		shard.IsReady = 2*len(live) > len(shard.Descriptor.Replicas)
		if shard.IsReady && !m.isLive(shard.Leader) {
			shard.Leader = live[0].Node()
		}
	}
}

func (m *model) plan() []Action {
	input := m.Input
	input.Shards = slices.Clone(m.Shards)
	return PlanActions(input)
}

func (m *model) endCooldowns() {
	for index := range m.Shards {
		m.Shards[index].WasMoved = false
	}
}

// converge applies passes until one is empty, and returns the number of membership changes.
func (m *model) converge(t require.TestingT) (changeCount int) {
	m.endCooldowns()
	before := m.operationCounts[wire.Operation_OPERATION_CHANGE_REPLICAS]
	for passCount := 0; m.applyPass(t) > 0; passCount++ {
		require.Less(t, passCount, 1000, "the planner does not converge")
	}
	return m.operationCounts[wire.Operation_OPERATION_CHANGE_REPLICAS] - before
}

// applyPass checks and applies the actions of one pass, and returns their number.
func (m *model) applyPass(t require.TestingT) int {
	actions, incomingCounts := m.plan(), map[keyspace.NodeID]int{}
	seen := map[*wire.Descriptor]bool{}
	for _, planned := range actions {
		index := slices.IndexFunc(m.Shards, func(shard ShardView) bool { return shard.Descriptor == planned.Descriptor })
		shard := &m.Shards[index]
		require.True(t, shard.IsReady && !seen[planned.Descriptor])
		require.True(t, planned.Add == 0 || m.isLive(planned.Add))
		seen[planned.Descriptor], shard.Destination = true, planned.Destination
		m.operationCounts[planned.Operation]++
		shard.WasMoved = shard.WasMoved || planned.StartsCooldown
		switch planned.Operation {
		case wire.Operation_OPERATION_TRANSFER_LEADER:
			require.NotNil(t, shard.Descriptor.FindByNode(planned.Add))
			shard.Leader = planned.Add
		case wire.Operation_OPERATION_SPLIT:
			m.lastShardID++
			shard.Load = ShardLoad{HasSize: true, SizeBytes: shard.Load.SizeBytes / 2, Rate: shard.Load.Rate / 2}
			right := *shard
			shard.Descriptor, right.Descriptor = SplitDescriptor(shard.Descriptor, planned.SplitKey, m.lastShardID)
			m.Shards = slices.Insert(m.Shards, index+1, right)
		case wire.Operation_OPERATION_MERGE:
			right := m.Shards[index+1].Descriptor
			require.Equal(t, planned.Other, right.ID())
			for _, replica := range right.Replicas {
				require.NotNil(t, shard.Descriptor.FindByNode(replica.Node()))
			}
			shard.Descriptor = catalogtest.MergeDescriptors(shard.Descriptor, right)
			shard.Load.SizeBytes += m.Shards[index+1].Load.SizeBytes
			m.Shards = slices.Delete(m.Shards, index+1, index+2)
		default:
			require.Nil(t, shard.Descriptor.FindByNode(planned.Add))
			if planned.Add != 0 {
				require.True(t, m.Nodes[planned.Add-1].acceptsRepairs())
				incomingCounts[planned.Add]++
				require.LessOrEqual(t, incomingCounts[planned.Add], maxNodeMoves)
			}
			catalogtest.ChangeReplicas(shard.Descriptor, planned.Add, planned.Remove)
			if shard.Leader == planned.Remove {
				shard.Leader = shard.Descriptor.Replicas[len(shard.Descriptor.Replicas)-1].Node()
			}
		}
	}
	for index := range m.Shards {
		shard := &m.Shards[index]
		if !slices.ContainsFunc(shard.Destination, func(id keyspace.NodeID) bool { return shard.Descriptor.FindByNode(id) == nil }) {
			shard.Destination = nil
		}
	}
	return len(actions)
}

func (m *model) countReplicas(id keyspace.NodeID) (count int) {
	for _, shard := range m.Shards {
		if shard.Descriptor.FindByNode(id) != nil {
			count++
		}
	}
	return count
}

func (m *model) countZones(descriptor *wire.Descriptor) int {
	zones := map[string]bool{}
	for _, replica := range descriptor.Replicas {
		zones[m.Nodes[replica.NodeId-1].Zone] = true
	}
	return len(zones)
}

func (m *model) countLeaders() []int {
	counts := make([]int, len(m.Nodes))
	for _, shard := range m.Shards[1:] {
		counts[shard.Leader-1]++
	}
	return counts
}

func TestPlannerConvergesAfterAnyFailuresAndJoins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneSizes := rapid.SliceOfN(rapid.IntRange(1, 4), 1, 5).Draw(t, "zoneSizes")
		m := newModel(t, rapid.IntRange(1, 80).Draw(t, "shardCount"), zoneSizes...)
		for range rapid.IntRange(1, 8).Draw(t, "eventCount") {
			node := rapid.SampledFrom(m.Nodes).Draw(t, "node")
			state := rapid.SampledFrom([]NodeState{NodeLive, NodeSilent, NodeDead, NodeRetired}).Draw(t, "state")
			if state == NodeRetired || node.State == NodeRetired {
				m.addNode(node.Zone)
				state = NodeRetired
			} else if rapid.Bool().Draw(t, "hasJoin") {
				m.addNode(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "zone"))
			}
			m.setState(state, node.ID)
			var zoneCounts, voterCounts []int
			for _, shard := range m.Shards {
				zoneCounts, voterCounts = append(zoneCounts, m.countZones(shard.Descriptor)), append(voterCounts, len(shard.Descriptor.Replicas))
			}
			if hasDominantZone(m.listZoneSizes()) {
				voterCounts[0] = min(voterCounts[0], 3)
			}
			m.converge(t)
			for index, shard := range m.Shards {
				require.GreaterOrEqual(t, m.countZones(shard.Descriptor), zoneCounts[index])
				require.GreaterOrEqual(t, len(shard.Descriptor.Replicas), voterCounts[index])
				for _, replica := range shard.Descriptor.Replicas {
					if lost := m.Nodes[replica.NodeId-1]; shard.IsReady && lost.State >= NodeDead {
						require.False(t, slices.ContainsFunc(m.Nodes, func(spare NodeView) bool {
							return spare.Zone == lost.Zone && spare.State == NodeLive && shard.Descriptor.FindByNode(spare.ID) == nil
						}), "shard %d keeps a replica on lost node %d", index+1, lost.ID)
					}
				}
			}
		}
	})
}

func TestSuccessorTakesOverFromARetiredNode(t *testing.T) {
	m := newModel(t, 400, 3, 3, 3)
	replicaCount := m.countReplicas(1)
	m.setState(NodeRetired, 1)
	successor := m.addNode("a")
	require.Equal(t, replicaCount, m.converge(t))
	require.Equal(t, replicaCount, m.countReplicas(successor))
	require.LessOrEqual(t, getSpread(m.countLeaders()[1:]), 2)
}

func TestDeadNodeIsSpreadOverItsZone(t *testing.T) {
	m := newModel(t, 4000, 20, 20, 20)
	m.setState(NodeSilent, 1)
	require.Zero(t, m.converge(t))
	m.setState(NodeDead, 1)
	require.Equal(t, 200, m.converge(t))
	var descriptors []*wire.Descriptor
	for _, shard := range m.Shards {
		require.Equal(t, 3, m.countZones(shard.Descriptor))
		descriptors = append(descriptors, shard.Descriptor)
	}
	for id := keyspace.NodeID(2); id <= 20; id++ {
		require.InEpsilon(t, 4000.0/19, m.countReplicas(id), 0.15)
	}
	require.LessOrEqual(t, countPeers(descriptors), 10)
}

func TestLostZoneCausesNoMove(t *testing.T) {
	m := newModel(t, 64, 3, 3, 3)
	m.setState(NodeRetired, 1)
	m.setState(NodeDead, 2, 3, m.addNode("a"))
	require.Zero(t, m.converge(t))
}

func TestLearnerBlocksItsShardUntilItIsLost(t *testing.T) {
	m := newModel(t, 1, 3, 1, 1)
	m.Shards[0].IsReady = false
	descriptor := m.Shards[1].Descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 4, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 1})
	m.Shards[1].Leader, m.Nodes[0].State = 4, NodeDead
	require.Empty(t, m.plan())
	m.Nodes[1].State = NodeDead
	require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Remove: 2}}, m.plan())
}

func TestSingleNodeGrowsIntoThreeZones(t *testing.T) {
	m := newModel(t, 20, 1)
	for _, zone := range []string{"a", "a", "b", "c"} {
		m.addNode(zone)
		m.converge(t)
	}
	for _, shard := range m.Shards {
		require.Len(t, shard.Descriptor.Replicas, 3)
		require.Equal(t, 3, m.countZones(shard.Descriptor))
	}
	m.addNode("b")
	m.converge(t)
	require.Len(t, m.Shards[0].Descriptor.Replicas, 5)
}

func TestLeadersReturnOnlyToAHealthyNode(t *testing.T) {
	m := newModel(t, 99, 1, 1, 1)
	require.Empty(t, m.plan())
	m.setState(NodeSilent, 1)
	m.Nodes[0].State = NodeLive
	m.converge(t)
	require.Zero(t, m.countLeaders()[0])
	m.setState(NodeLive, 1)
	require.Len(t, m.plan(), maxNodeTransfers)
	m.converge(t)
	require.Equal(t, []int{33, 33, 33}, m.countLeaders())
}

func TestRestartedNodeRegainsThousandsOfLeadershipsInFewPasses(t *testing.T) {
	const leaderCount = 1333
	m := newModel(t, 3*leaderCount, 1, 1, 1)
	m.setState(NodeSilent, 1)
	m.Nodes[0].State = NodeLive
	m.converge(t)
	m.setState(NodeLive, 1)
	for range 2 * leaderCountPasses {
		require.Less(t, m.applyPass(t), leaderCount/10, "one pass transfers too many leaderships")
	}
	require.Equal(t, []int{leaderCount, leaderCount, leaderCount}, m.countLeaders())
}

func BenchmarkPlanActions(b *testing.B) {
	for _, scenario := range []struct {
		name      string
		deadCount int
		hasLoad   bool
	}{{"healthy", 0, false}, {"dead node", 1, false}, {"half of a zone", 167, false}, {"dead zone", 334, false}, {"uneven load and new nodes", 0, true}} {
		b.Run(scenario.name, func(b *testing.B) {
			m := newModel(b, 40_000, 334, 333, 333)
			var dead []keyspace.NodeID
			for _, node := range m.Nodes[:scenario.deadCount] {
				dead = append(dead, node.ID)
			}
			m.setState(NodeDead, dead...)
			if scenario.hasLoad {
				newZipfLoad(9000, 1_000_000).measure(m, 0)
				for _, zone := range []string{"a", "b", "c"} {
					m.addNode(zone)
				}
			}
			for b.Loop() {
				m.plan()
			}
		})
	}
}

func TestCatalogNodesOfALargeClusterHoldNoData(t *testing.T) {
	requireReserved := func(m *model, expected bool) {
		for _, replica := range m.Shards[0].Descriptor.Replicas {
			require.Equal(t, expected, m.countReplicas(replica.Node()) == 1)
		}
	}
	requireReserved(newModel(t, 660, 34, 33, 33), true)

	m := newModel(t, 660, 33, 33, 33)
	requireReserved(m, false)
	m.addNode("a")
	m.converge(t)
	requireReserved(m, true)
	m.setState(NodeDead, m.Shards[0].Leader)
	m.converge(t)
	requireReserved(m, true)
}

func TestIdleLeadershipsDoNotReturnToABusyNode(t *testing.T) {
	m := newModel(t, 120, 6, 6, 6)
	for index := range m.Shards {
		m.Shards[index].Load.Rate = 1
	}
	m.Shards[1].Load.Rate = 0.9 * DefaultBusyRate
	m.converge(t)
	for index := range m.Shards[2:] {
		m.Shards[index+2].Load.Rate = 0
	}
	require.Empty(t, m.plan(), "the next request to each would move it away again")
}

func TestSpareNodeStaysEmptyUntilItReplacesADeadOne(t *testing.T) {
	const spare, dead = 119, 100
	m := newModel(t, 760, 40, 40, 40)
	require.Zero(t, m.converge(t)+m.countReplicas(spare))
	m.setState(NodeDead, dead)
	require.Equal(t, 20, m.converge(t))
	require.Equal(t, 20, m.countReplicas(spare))
}

func TestShardsOfTwoNodesGatherOnOneUntilAThirdJoins(t *testing.T) {
	m := newModel(t, 20, 1, 1)
	m.converge(t)
	home := m.Shards[0].Descriptor.Replicas[0].Node()
	for _, shard := range m.Shards {
		require.Len(t, shard.Descriptor.Replicas, 1)
		require.Equal(t, home, shard.Descriptor.Replicas[0].Node(), "shard %d", shard.Descriptor.ShardId)
	}
	m.addNode("c")
	m.converge(t)
	for _, shard := range m.Shards {
		require.Len(t, shard.Descriptor.Replicas, 3)
	}
}
