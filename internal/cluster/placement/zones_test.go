package placement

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
	for _, replica := range m.Shards[0].Descriptor.Replicas {
		zones = append(zones, m.Nodes[replica.NodeId-1].Zone)
	}
	return strings.Join(slices.Sorted(slices.Values(zones)), "")
}

func (m *model) findBlocker(shardIndex int, id keyspace.NodeID) string {
	pass := newPlanner(m.Input)
	return pass.findBlocker(&pass.Shards[shardIndex], pass.getNode(id))
}

func TestBlockedDecommissionKeepsTheCatalogInItsZone(t *testing.T) {
	m := newModel(t, 2, 2, 2, 1)
	m.Nodes[4].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	require.Contains(t, m.findBlocker(0, 5), "no node can take the replica")
}

func TestShrinkingCatalogWaitsForTheOnlyVoterOfAZone(t *testing.T) {
	m := newModel(t, 2, 2, 2, 1)
	m.setState(NodeSilent, 5)
	m.Nodes[0].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Equal(t, "abbc", m.formatCatalogZones())
	m.setState(NodeLive, 5)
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
	m.setState(NodeSilent, added)
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	m.setState(NodeLive, added)
	m.converge(t)
	require.Equal(t, "aabbc", m.formatCatalogZones())
	m.Nodes[added-1].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
}

func TestCatalogWithItsMajorityInOneZoneShrinks(t *testing.T) {
	m := newModel(t, 2, 5)
	m.Nodes[3].Zone, m.Nodes[4].Zone = "b", "c"
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
}

func TestLearnerDoesNotDelayTheRemovalOfALostVoter(t *testing.T) {
	m := newModel(t, 1, 2, 2, 1)
	catalog := m.Shards[0].Descriptor
	learner, lost := catalog.Replicas[4], catalog.Replicas[3].Node()
	learner.Role, m.Shards[1].IsReady = wire.Role_ROLE_LEARNER, false
	require.Empty(t, m.plan())
	m.Nodes[lost-1].State = NodeRetired
	require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: catalog, Remove: learner.Node()}}, m.plan())
}

func TestBlockedCommandNamesItsCause(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1)
	m.setState(NodeRetired, 3)
	require.Contains(t, m.findBlocker(1, 3), "no node can take the replica of shard 2")
	m.Shards[1].Leader, m.Nodes[0].Mode, m.Nodes[1].IsDegraded = 1, wire.NodeMode_NODE_MODE_DRAINED, true
	require.Contains(t, m.findBlocker(1, 1), "not slow")
}

// hasDominantZone reports three zones in which five voters would have a majority in one.
func hasDominantZone(zoneSizes []int) bool {
	return len(zoneSizes) == 3 && slices.Sorted(slices.Values(zoneSizes))[1] == 1
}

func (m *model) listZoneSizes() []int {
	sizes := map[string]int{}
	for _, node := range m.Nodes {
		if node.State != NodeRetired {
			sizes[node.Zone]++
		}
	}
	return slices.Collect(maps.Values(sizes))
}

func TestShrinkingCatalogKeepsALiveMajority(t *testing.T) {
	m := newModel(t, 1, 2, 2, 1)
	m.setState(NodeSilent, 1, 2)
	m.Nodes[2].Mode, m.Shards[0].Leader = wire.NodeMode_NODE_MODE_DECOMMISSIONED, 5
	pass := newPlanner(m.Input)
	require.Equal(t, "a", pass.findSurplusVoter(&pass.Shards[0]).Zone, "without the leaving voter, only 2 of 4 are live")
	m.converge(t)
	require.Equal(t, "abc", m.formatCatalogZones())
	require.Nil(t, m.Shards[0].Descriptor.FindByNode(3))
}

func TestMoveOfASoleVoterDoesNotDelayItsReplication(t *testing.T) {
	m := newModel(t, 1, 1)
	m.addNode("b")
	m.Shards[0].IsReady = false
	descriptor := m.Shards[1].Descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 2, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 1})
	require.Empty(t, m.plan())
	m.addNode("c")
	m.Shards[0].IsReady = false
	require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Remove: 2}}, m.plan())
}

func TestRepairPrefersATargetThatIsNotDegraded(t *testing.T) {
	m := newModel(t, 4, 1, 1, 1)
	m.addNode("c")
	m.addNode("c")
	m.Shards[0].IsReady, m.Nodes[3].IsDegraded = false, true
	m.setState(NodeRetired, 3)
	var targets []keyspace.NodeID
	for _, planned := range m.plan() {
		if planned.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
			targets = append(targets, planned.Add)
		}
	}
	require.Equal(t, []keyspace.NodeID{5}, slices.Compact(targets))
}

func TestZoneIsReplacedByAnother(t *testing.T) {
	m := newModel(t, 6, 2, 2, 2)
	m.addNode("d")
	m.addNode("d")
	m.converge(t)
	require.Equal(t, 4, m.countZones(m.Shards[0].Descriptor))
	m.Nodes[4].Mode, m.Nodes[5].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED, wire.NodeMode_NODE_MODE_DECOMMISSIONED
	m.converge(t)
	require.Zero(t, m.countReplicas(5)+m.countReplicas(6))
	for _, shard := range m.Shards {
		require.Equal(t, 3, m.countZones(shard.Descriptor))
	}
}

func TestLearnerInASilentZoneDoesNotBlockItsShard(t *testing.T) {
	m := newModel(t, 2, 2, 2, 2)
	descriptor := m.Shards[1].Descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 2, ReplicaId: 4, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 1})
	m.setState(NodeSilent, 1, 2)
	m.Shards[1].IsReady, m.Shards[1].Leader = true, 3
	removesLearner := func(planned Action) bool { return planned.Descriptor == descriptor && planned.Remove == 2 }
	require.True(t, slices.ContainsFunc(m.plan(), removesLearner))
	m.Nodes[0].State = NodeDead
	require.False(t, slices.ContainsFunc(m.plan(), removesLearner), "a repair waits for its learner")
}
