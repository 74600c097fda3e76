package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStalledLearnerIsNamedAndReplaced(t *testing.T) {
	plan := makePlan(t, 1, 3, 3, 3)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	descriptor, now := plan.Shards[1], startTime
	leaving := descriptor.Replicas[1].Node()
	c.mergeNode(&wire.NodeRecord{Node: plan.Nodes[leaving-1], Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Version: 1}, now)
	// planChange returns the shard's next membership change after delay, or nil.
	planChange := func(delay time.Duration) *action {
		now = now.Add(delay)
		sendReports(t, c, now, reports...)
		for _, planned := range planActions(newPlacer(c).buildInput(newPlacer(c).buildNodeViews(now), now)) {
			if planned.descriptor.ID() == descriptor.ID() && planned.operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
				return &planned
			}
		}
		return nil
	}
	setLearner := func(node keyspace.NodeID) {
		descriptor = descriptor.CloneVT()
		descriptor.Generation++
		if descriptor.Replicas = descriptor.Replicas[:3]; node != 0 {
			descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{
				NodeId: uint64(node), ReplicaId: descriptor.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: uint64(leaving),
			})
			descriptor.NextReplicaId++
		}
		c.mergeDescriptor(descriptor, now)
	}
	getBlocker := func() string {
		progress, err := newPlacer(c).getProgress(leaving, now)
		require.NoError(t, err)
		return progress.Blocker
	}

	first := planChange(0).add
	setLearner(first)
	require.Nil(t, planChange(learnerTimeout-time.Second))
	require.Empty(t, getBlocker())
	require.Equal(t, first, planChange(time.Second).remove)
	require.Equal(t, describeStalledLearner(descriptor, first), getBlocker())
	require.Equal(t, []string{getBlocker()}, c.summarizeNodes(now).Warnings)

	setLearner(0)
	second := planChange(0).add
	require.NotEqual(t, first, second)
	setLearner(second)
	require.Nil(t, planChange(learnerTimeout), "the timeout has doubled")
	require.Equal(t, second, planChange(learnerTimeout).remove)
}

func TestUnhealthyLearnerIsReplacedIfTheMajorityWouldNeedIt(t *testing.T) {
	// Node 4 has the learner that replaces node 3. Node 5 is in the same zone.
	for _, test := range []struct {
		name                       string
		slowNodes, wrongClockNodes []keyspace.NodeID
		sourceState                nodeState
		isBalancing, isReplaced    bool
	}{
		{name: "slow disks", slowNodes: []keyspace.NodeID{2, 4}, isReplaced: true},
		{name: "wrong clocks", wrongClockNodes: []keyspace.NodeID{2, 4}, isReplaced: true},
		{name: "dead source", slowNodes: []keyspace.NodeID{2}, wrongClockNodes: []keyspace.NodeID{4}, sourceState: nodeDead, isReplaced: true},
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
			m.shards = m.shards[1:]
			if !test.isBalancing {
				m.nodes[2].mode = wire.NodeMode_NODE_MODE_DECOMMISSIONED
			}
			shard := &m.shards[0]
			shard.leader = 1
			m.setState(test.sourceState, 3)
			for index := range m.nodes {
				node := &m.nodes[index]
				node.isDegraded, node.isClockUnhealthy = slices.Contains(test.slowNodes, node.id), slices.Contains(test.wrongClockNodes, node.id)
			}
			descriptor := shard.descriptor
			descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 4, ReplicaId: descriptor.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 3})
			if !test.isReplaced {
				require.Empty(t, m.plan())
				return
			}
			require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, remove: 4}}, m.plan())
			descriptor.Replicas = descriptor.Replicas[:3]
			require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, add: 5, remove: 3}}, m.plan())
		})
	}
}

func TestRetiredNodeLeavesTheDirectoryWithItsLastReplica(t *testing.T) {
	plan := makePlan(t, 3, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	c.mergeNode(&wire.NodeRecord{Node: plan.Nodes[2], Retired: true}, startTime)
	response, _ := sendReports(t, c, startTime, reports[0])
	require.Empty(t, response.Directory.RemovedNodeIds)
	for _, shard := range plan.Shards {
		next := shard.CloneVT()
		next.Generation++
		next.Replicas = slices.DeleteFunc(next.Replicas, func(replica *wire.Replica) bool { return replica.NodeId == 3 })
		c.mergeDescriptor(next, startTime)
	}
	response, _ = sendReports(t, c, startTime, reports[0])
	require.Equal(t, []uint64{3}, response.Directory.RemovedNodeIds)
}

func TestBalancingLearnerThatCannotBePromotedIsRemoved(t *testing.T) {
	m := newModel(t, 1, 1, 1, 1)
	m.addNode("c")
	m.shards = m.shards[1:]
	m.shards[0].leader, m.nodes[1].isDegraded, m.nodes[3].isDegraded = 1, true, true
	descriptor := m.shards[0].descriptor
	descriptor.Replicas = append(descriptor.Replicas, &wire.Replica{NodeId: 4, ReplicaId: descriptor.NextReplicaId, Role: wire.Role_ROLE_LEARNER, ReplacesNodeId: 3})
	require.Equal(knownissue.ExpectFailure(t), []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, remove: 4}}, m.plan())
}

func TestAdditionalLearnerWithAWrongClockYieldsToAHealthyTarget(t *testing.T) {
	for name, zoneSizes := range map[string][]int{"three zones": {1, 1, 1}, "one zone": {3}} {
		t.Run(name, func(t *testing.T) {
			m := newModel(t, 1, zoneSizes...)
			m.shards = m.shards[1:]
			m.shards[0].leader = 1
			descriptor := m.shards[0].descriptor
			descriptor.Replicas = []*wire.Replica{{NodeId: 1, ReplicaId: 1}, {NodeId: 2, ReplicaId: 2, Role: wire.Role_ROLE_LEARNER}}
			m.nodes[1].isDegraded = true
			require.Empty(t, m.plan(), "the learner is only slow")
			m.nodes[1].isDegraded, m.nodes[1].isClockUnhealthy, m.nodes[2].isClockUnhealthy = false, true, true
			require.Empty(t, m.plan(), "no other node is healthy")
			m.nodes[2].isClockUnhealthy = false
			require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, remove: 2}}, m.plan())
			descriptor.Replicas = descriptor.Replicas[:1]
			require.Equal(t, []action{{operation: wire.Operation_OPERATION_CHANGE_REPLICAS, descriptor: descriptor, add: 3}}, m.plan())
		})
	}
}
