package controller

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// formatCatalogZones returns the zone of each replica of the catalog, in name order.
func (m *model) formatCatalogZones() string {
	var zones []string
	for _, replica := range m.shards[0].descriptor.Replicas {
		zones = append(zones, m.nodes[replica.NodeId-1].zone)
	}
	return strings.Join(slices.Sorted(slices.Values(zones)), "")
}

func (m *model) findBlocker(shardIndex int, id keyspace.NodeID) string {
	pass := newPlanner(m.planInput)
	return pass.findBlocker(&pass.shards[shardIndex], pass.getNode(id))
}

func TestBlockedDecommissionKeepsTheCatalogInItsZone(t *testing.T) {
	m := newModel(t, 2, 2, 2, 1)
	m.nodes[4].mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	require.Contains(t, m.findBlocker(0, 5), "no node can take the replica")
}

func TestShrinkingCatalogWaitsForTheOnlyVoterOfAZone(t *testing.T) {
	m := newModel(t, 2, 2, 2, 1)
	m.setState(nodeSilent, 5)
	m.nodes[0].mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Equal(t, "abbc", m.formatCatalogZones())
	m.setState(nodeLive, 5)
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
}

func TestCatalogHasAtMostTwoVotersInOneOfThreeZones(t *testing.T) {
	require.Equal(t, "abc", newModel(t, 2, 3, 1, 1).formatCatalogZones())

	m := newModel(t, 2, 1, 1, 1)
	m.addNode("a")
	m.addNode("a")
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	added := m.addNode("b")
	m.setState(nodeSilent, added)
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	m.setState(nodeLive, added)
	m.converge(t)
	require.Equal(t, "aabbc", m.formatCatalogZones())
	m.nodes[added-1].mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
}

func TestCatalogWithItsMajorityInOneZoneShrinks(t *testing.T) {
	m := newModel(t, 2, 5)
	m.nodes[3].zone, m.nodes[4].zone = "b", "c"
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
}

func TestLearnerDoesNotDelayTheRemovalOfALostVoter(t *testing.T) {
	m := newModel(t, 1, 2, 2, 1)
	catalog := m.shards[0].descriptor
	learner, lost := catalog.Replicas[4], catalog.Replicas[3].Node()
	learner.Role, m.shards[1].isReady = wire.Role_ROLE_LEARNER, false
	require.Empty(t, m.plan())
	m.nodes[lost-1].state = nodeRetired
	require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: catalog, remove: learner.Node()}}, m.plan())
}

func TestBlockedCommandNamesItsCause(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1)
	m.setState(nodeRetired, 3)
	require.Contains(t, m.findBlocker(1, 3), "no node can take the replica of shard 2")
	m.shards[1].leader, m.nodes[0].mode, m.nodes[1].isDegraded = 1, wire.NodeMode_NODE_MODE_DRAINED, true
	require.Contains(t, m.findBlocker(1, 1), "not slow")
}

// hasDominantZone reports three zones in which five voters would have a majority in one.
func hasDominantZone(zoneSizes []int) bool {
	return len(zoneSizes) == 3 && slices.Sorted(slices.Values(zoneSizes))[1] == 1
}

func (m *model) listZoneSizes() []int {
	sizes := map[string]int{}
	for _, node := range m.nodes {
		if node.state != nodeRetired {
			sizes[node.zone]++
		}
	}
	return slices.Collect(maps.Values(sizes))
}

func TestShrinkingCatalogKeepsALiveMajority(t *testing.T) {
	m := newModel(t, 1, 2, 2, 1)
	m.setState(nodeSilent, 1, 2)
	m.nodes[2].mode, m.shards[0].leader = wire.NodeMode_NODE_MODE_DECOMMISSIONED, 5
	pass := newPlanner(m.planInput)
	require.Equal(t, "a", pass.findSurplusVoter(&pass.shards[0]).zone, "without the leaving voter, only 2 of 4 are live")
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	require.Nil(t, m.shards[0].descriptor.FindByNode(3))
}

func TestMoveOfASoleVoterDoesNotDelayItsReplication(t *testing.T) {
	m := newModel(t, 1, 1)
	m.addNode("b")
	m.shards[0].isReady = false
	descriptor := m.shards[1].descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 2, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 1})
	require.Empty(t, m.plan())
	m.addNode("c")
	m.shards[0].isReady = false
	require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, remove: 2}}, m.plan())
}

func TestRepairPrefersATargetThatIsNotDegraded(t *testing.T) {
	m := newModel(t, 4, 1, 1, 1)
	m.addNode("c")
	m.addNode("c")
	m.shards[0].isReady, m.nodes[3].isDegraded = false, true
	m.setState(nodeRetired, 3)
	var targets []keyspace.NodeID
	for _, planned := range m.plan() {
		if planned.operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
			targets = append(targets, planned.add)
		}
	}
	require.Equal(t, []keyspace.NodeID{5}, slices.Compact(targets))
}
