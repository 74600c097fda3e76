package controller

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
	planInput
	lastShardID uint64
	// operationCounts counts the actions applied.
	operationCounts map[wire.Operation]int
}

func newModel(t require.TestingT, shardCount int, zoneSizes ...int) *model {
	plan, m := makePlan(t, shardCount, zoneSizes...), &model{lastShardID: uint64(shardCount + 1), operationCounts: map[wire.Operation]int{}}
	m.policy, m.lastInitialShard = Policy{}.applyDefaults(), keyspace.ShardID(m.lastShardID)
	for _, node := range plan.Nodes {
		m.addNode(node.Zone)
	}
	for _, descriptor := range plan.Shards {
		m.shards = append(m.shards, shardView{
			descriptor: descriptor, leader: descriptor.Replicas[0].Node(), isReady: true, load: shardLoad{hasSize: true},
		})
	}
	return m
}

func (m *model) addNode(zone string) keyspace.NodeID {
	id := keyspace.NodeID(len(m.nodes) + 1)
	m.nodes = append(m.nodes, nodeView{id: id, zone: zone, isSettled: true})
	return id
}

func (m *model) isLive(id keyspace.NodeID) bool { return m.nodes[id-1].state == nodeLive }

// setState also holds the elections that follow.
func (m *model) setState(state nodeState, ids ...keyspace.NodeID) {
	for _, id := range ids {
		m.nodes[id-1].state, m.nodes[id-1].isSettled = state, state == nodeLive
	}
	for index := range m.shards {
		shard := &m.shards[index]
		live := slices.DeleteFunc(slices.Clone(shard.descriptor.Replicas), func(replica *wire.Replica) bool { return !m.isLive(replica.Node()) })
		shard.isReady = 2*len(live) > len(shard.descriptor.Replicas)
		if shard.isReady && !m.isLive(shard.leader) {
			shard.leader = live[0].Node()
		}
	}
}

func (m *model) plan() []action {
	input := m.planInput
	input.shards = slices.Clone(m.shards)
	return planActions(input)
}

func (m *model) endCooldowns() {
	for index := range m.shards {
		m.shards[index].wasMoved = false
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
		index := slices.IndexFunc(m.shards, func(shard shardView) bool { return shard.descriptor == planned.descriptor })
		shard := &m.shards[index]
		require.True(t, shard.isReady && !seen[planned.descriptor])
		require.True(t, planned.add == 0 || m.isLive(planned.add))
		seen[planned.descriptor], shard.destination = true, planned.destination
		m.operationCounts[planned.operation]++
		shard.wasMoved = shard.wasMoved || planned.startsCooldown
		switch planned.operation {
		case wire.Operation_OPERATION_TRANSFER_LEADER:
			require.NotNil(t, shard.descriptor.FindByNode(planned.add))
			shard.leader = planned.add
		case wire.Operation_OPERATION_SPLIT:
			m.lastShardID++
			shard.load = shardLoad{hasSize: true, sizeBytes: shard.load.sizeBytes / 2, rate: shard.load.rate / 2}
			right := *shard
			shard.descriptor, right.descriptor = splitDescriptor(shard.descriptor, planned.splitKey, m.lastShardID)
			m.shards = slices.Insert(m.shards, index+1, right)
		case wire.Operation_OPERATION_MERGE:
			right := m.shards[index+1].descriptor
			require.Equal(t, planned.other, right.ID())
			for _, replica := range right.Replicas {
				require.NotNil(t, shard.descriptor.FindByNode(replica.Node()))
			}
			shard.descriptor = mergeDescriptors(shard.descriptor, right)
			shard.load.sizeBytes += m.shards[index+1].load.sizeBytes
			m.shards = slices.Delete(m.shards, index+1, index+2)
		default:
			require.Nil(t, shard.descriptor.FindByNode(planned.add))
			if planned.add != 0 {
				require.True(t, m.nodes[planned.add-1].acceptsRepairs())
				incomingCounts[planned.add]++
				require.LessOrEqual(t, incomingCounts[planned.add], maxNodeMoves)
			}
			catalogtest.ChangeReplicas(shard.descriptor, planned.add, planned.remove)
			if shard.leader == planned.remove {
				shard.leader = shard.descriptor.Replicas[len(shard.descriptor.Replicas)-1].Node()
			}
		}
	}
	for index := range m.shards {
		shard := &m.shards[index]
		if !slices.ContainsFunc(shard.destination, func(id keyspace.NodeID) bool { return shard.descriptor.FindByNode(id) == nil }) {
			shard.destination = nil
		}
	}
	return len(actions)
}

func (m *model) countReplicas(id keyspace.NodeID) (count int) {
	for _, shard := range m.shards {
		if shard.descriptor.FindByNode(id) != nil {
			count++
		}
	}
	return count
}

func (m *model) countZones(descriptor *wire.Descriptor) int {
	zones := map[string]bool{}
	for _, replica := range descriptor.Replicas {
		zones[m.nodes[replica.NodeId-1].zone] = true
	}
	return len(zones)
}

func (m *model) countLeaders() []int {
	counts := make([]int, len(m.nodes))
	for _, shard := range m.shards[1:] {
		counts[shard.leader-1]++
	}
	return counts
}

func TestPlannerConvergesAfterAnyFailuresAndJoins(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zoneSizes := rapid.SliceOfN(rapid.IntRange(1, 4), 1, 5).Draw(t, "zoneSizes")
		m := newModel(t, rapid.IntRange(1, 80).Draw(t, "shardCount"), zoneSizes...)
		for range rapid.IntRange(1, 8).Draw(t, "eventCount") {
			node := rapid.SampledFrom(m.nodes).Draw(t, "node")
			state := rapid.SampledFrom([]nodeState{nodeLive, nodeSilent, nodeDead, nodeRetired}).Draw(t, "state")
			if state == nodeRetired || node.state == nodeRetired {
				m.addNode(node.zone)
				state = nodeRetired
			} else if rapid.Bool().Draw(t, "hasJoin") {
				m.addNode(rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "zone"))
			}
			m.setState(state, node.id)
			var zoneCounts, voterCounts []int
			for _, shard := range m.shards {
				zoneCounts, voterCounts = append(zoneCounts, m.countZones(shard.descriptor)), append(voterCounts, len(shard.descriptor.Replicas))
			}
			if hasDominantZone(m.listZoneSizes()) {
				voterCounts[0] = min(voterCounts[0], 3)
			}
			m.converge(t)
			for index, shard := range m.shards {
				require.GreaterOrEqual(t, m.countZones(shard.descriptor), zoneCounts[index])
				require.GreaterOrEqual(t, len(shard.descriptor.Replicas), voterCounts[index])
				for _, replica := range shard.descriptor.Replicas {
					if lost := m.nodes[replica.NodeId-1]; shard.isReady && lost.state >= nodeDead {
						require.False(t, slices.ContainsFunc(m.nodes, func(spare nodeView) bool {
							return spare.zone == lost.zone && spare.state == nodeLive && shard.descriptor.FindByNode(spare.id) == nil
						}), "shard %d keeps a replica on lost node %d", index+1, lost.id)
					}
				}
			}
		}
	})
}

func TestSuccessorTakesOverFromARetiredNode(t *testing.T) {
	m := newModel(t, 400, 3, 3, 3)
	replicaCount := m.countReplicas(1)
	m.setState(nodeRetired, 1)
	successor := m.addNode("a")
	require.Equal(t, replicaCount, m.converge(t))
	require.Equal(t, replicaCount, m.countReplicas(successor))
	require.LessOrEqual(t, getSpread(m.countLeaders()[1:]), 2)
}

func TestDeadNodeIsSpreadOverItsZone(t *testing.T) {
	m := newModel(t, 4000, 20, 20, 20)
	m.setState(nodeSilent, 1)
	require.Zero(t, m.converge(t))
	m.setState(nodeDead, 1)
	require.Equal(t, 200, m.converge(t))
	var descriptors []*wire.Descriptor
	for _, shard := range m.shards {
		require.Equal(t, 3, m.countZones(shard.descriptor))
		descriptors = append(descriptors, shard.descriptor)
	}
	for id := keyspace.NodeID(2); id <= 20; id++ {
		require.InEpsilon(t, 4000.0/19, m.countReplicas(id), 0.15)
	}
	require.LessOrEqual(t, countPeers(descriptors), 10)
}

func TestLostZoneCausesNoMove(t *testing.T) {
	m := newModel(t, 64, 3, 3, 3)
	m.setState(nodeRetired, 1)
	m.setState(nodeDead, 2, 3, m.addNode("a"))
	require.Zero(t, m.converge(t))
}

func TestLearnerBlocksItsShardUntilItIsLost(t *testing.T) {
	m := newModel(t, 1, 3, 1, 1)
	m.shards[0].isReady = false
	descriptor := m.shards[1].descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 4, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 1})
	m.shards[1].leader, m.nodes[0].state = 4, nodeDead
	require.Empty(t, m.plan())
	m.nodes[1].state = nodeDead
	require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, remove: 2}}, m.plan())
}

func TestSingleNodeGrowsIntoThreeZones(t *testing.T) {
	m := newModel(t, 20, 1)
	for _, zone := range []string{"a", "a", "b", "c"} {
		m.addNode(zone)
		m.converge(t)
	}
	for _, shard := range m.shards {
		require.Len(t, shard.descriptor.Replicas, 3)
		require.Equal(t, 3, m.countZones(shard.descriptor))
	}
	m.addNode("b")
	m.converge(t)
	require.Len(t, m.shards[0].descriptor.Replicas, 5)
}

func TestLeadersReturnOnlyToAHealthyNode(t *testing.T) {
	m := newModel(t, 99, 1, 1, 1)
	require.Empty(t, m.plan())
	m.setState(nodeSilent, 1)
	m.nodes[0].state = nodeLive
	m.converge(t)
	require.Zero(t, m.countLeaders()[0])
	m.setState(nodeLive, 1)
	require.Len(t, m.plan(), maxNodeTransfers)
	m.converge(t)
	require.Equal(t, []int{33, 33, 33}, m.countLeaders())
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
			for _, node := range m.nodes[:scenario.deadCount] {
				dead = append(dead, node.id)
			}
			m.setState(nodeDead, dead...)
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
		for _, replica := range m.shards[0].descriptor.Replicas {
			require.Equal(t, expected, m.countReplicas(replica.Node()) == 1)
		}
	}
	requireReserved(newModel(t, 660, 34, 33, 33), true)

	m := newModel(t, 660, 33, 33, 33)
	requireReserved(m, false)
	m.addNode("a")
	m.converge(t)
	requireReserved(m, true)
	m.setState(nodeDead, m.shards[0].leader)
	m.converge(t)
	requireReserved(m, true)
}

func TestIdleLeadershipsDoNotReturnToABusyNode(t *testing.T) {
	m := newModel(t, 120, 6, 6, 6)
	for index := range m.shards {
		m.shards[index].load.rate = 1
	}
	m.shards[1].load.rate = 0.9 * DefaultBusyRate
	m.converge(t)
	for index := range m.shards[2:] {
		m.shards[index+2].load.rate = 0
	}
	require.Empty(t, m.plan(), "the next request to each would move it away again")
}

func TestSpareNodeStaysEmptyUntilItReplacesADeadOne(t *testing.T) {
	const spare, dead = 119, 100
	m := newModel(t, 760, 40, 40, 40)
	require.Zero(t, m.converge(t)+m.countReplicas(spare))
	m.setState(nodeDead, dead)
	require.Equal(t, 20, m.converge(t))
	require.Equal(t, 20, m.countReplicas(spare))
}
