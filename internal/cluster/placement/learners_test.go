package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestUnhealthyLearnerIsReplacedIfTheMajorityWouldNeedIt(t *testing.T) {
	// Node 4 has the learner that replaces node 3. Node 5 is in the same zone.
	for _, test := range []struct {
		name                       string
		slowNodes, wrongClockNodes []keyspace.NodeID
		sourceState                NodeState
		isBalancing, isReplaced    bool
	}{
		{name: "slow disks", slowNodes: []keyspace.NodeID{2, 4}, isReplaced: true},
		{name: "wrong clocks", wrongClockNodes: []keyspace.NodeID{2, 4}, isReplaced: true},
		{name: "dead source", slowNodes: []keyspace.NodeID{2}, wrongClockNodes: []keyspace.NodeID{4}, sourceState: NodeDead, isReplaced: true},
		{name: "balancing", slowNodes: []keyspace.NodeID{2, 4}, isBalancing: true},
		{name: "balancing from a slow node", slowNodes: []keyspace.NodeID{2, 3, 4}, isBalancing: true},
		{name: "healthy majority", slowNodes: []keyspace.NodeID{4}},
		{name: "healthy learner", slowNodes: []keyspace.NodeID{1, 2}},
		{name: "no healthy target", slowNodes: []keyspace.NodeID{2, 4, 5}},
	} {
		t.Run(test.name, func(t *testing.T) {
			m := newModel(t, 1, 1, 1, 1)
			m.addNode("c")
			m.addNode("c")
			m.Shards = m.Shards[1:]
			if !test.isBalancing {
				m.Nodes[2].Mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
			}
			shard := &m.Shards[0]
			shard.Leader = 1
			m.setState(test.sourceState, 3)
			for index := range m.Nodes {
				node := &m.Nodes[index]
				node.IsDegraded, node.IsClockUnhealthy = slices.Contains(test.slowNodes, node.ID), slices.Contains(test.wrongClockNodes, node.ID)
			}
			descriptor := shard.Descriptor
			descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 4, ReplicaId: descriptor.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 3})
			if !test.isReplaced {
				require.Empty(t, m.plan())
				return
			}
			require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Remove: 4}}, m.plan())
			descriptor.Replicas = descriptor.Replicas[:3]
			require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Add: 5, Remove: 3}}, m.plan())
		})
	}
}

func TestBalancingLearnerThatCannotBePromotedIsRemoved(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1)
	m.addNode("c")
	m.Shards = m.Shards[1:]
	m.Shards[0].Leader, m.Nodes[1].IsDegraded, m.Nodes[3].IsDegraded = 1, true, true
	descriptor := m.Shards[0].Descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 4, ReplicaId: descriptor.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 3})
	require.Equal(knownissue.ExpectFailure(t), []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Remove: 4}}, m.plan())
}

func TestAdditionalLearnerWithAWrongClockYieldsToAHealthyTarget(t *testing.T) {
	for name, zoneSizes := range map[string][]int{"three zones": {1, 1, 1}, "one zone": {3}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, zoneSizes...)
			m.Shards = m.Shards[1:]
			m.Shards[0].Leader = 1
			descriptor := m.Shards[0].Descriptor
			descriptor.Replicas = []*wire.Replica{{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2, Role: wire.Role_ROLE_LEARNER}}
			m.Nodes[1].IsDegraded = true
			require.Empty(t, m.plan(), "the learner is only slow")
			m.Nodes[1].IsDegraded, m.Nodes[1].IsClockUnhealthy, m.Nodes[2].IsClockUnhealthy = false, true, true
			require.Empty(t, m.plan(), "no other node is healthy")
			m.Nodes[2].IsClockUnhealthy = false
			require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Remove: 2}}, m.plan())
			descriptor.Replicas = descriptor.Replicas[:1]
			require.Equal(t, []Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: descriptor, Add: 3}}, m.plan())
		})
	}
}
