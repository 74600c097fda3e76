package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStalledLearnerIsNamedAndReplaced(t *testing.T) {
	plan := makePlan(t, 1, 3, 3, 3)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	descriptor, now := plan.Shards[1], startTime
	leaving := descriptor.Replicas[1].Node()
	c.mergeNode(&wire.NodeRecord{Node: plan.Nodes[leaving-1], Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Version: 1}, now)
	// planChange returns the shard's next membership change after delay, or nil.
	planChange := func(delay time.Duration) *placement.Action {
		now = now.Add(delay)
		sendReports(t, c, now, reports...)
		for _, planned := range placement.PlanActions(newPlacer(c).buildInput(newPlacer(c).buildNodeViews(now), now)) {
			if planned.Descriptor.ID() == descriptor.ID() && planned.Operation == wire.Operation_OPERATION_CHANGE_REPLICAS {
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

	first := planChange(0).Add
	setLearner(first)
	require.Nil(t, planChange(placement.CopyTimeout-time.Second))
	require.Empty(t, getBlocker())
	require.Equal(t, first, planChange(time.Second).Remove)
	require.Equal(t, placement.DescribeStalledLearner(descriptor, first, ""), getBlocker())
	require.Equal(t, []string{getBlocker()}, c.summarizeNodes(now).Warnings)

	setLearner(0)
	second := planChange(0).Add
	require.NotEqual(t, first, second)
	setLearner(second)
	require.Nil(t, planChange(placement.CopyTimeout), "the timeout has doubled")
	require.Equal(t, second, planChange(placement.CopyTimeout).Remove)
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
