package controller

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// makeRestartReports returns each node's report after a power loss from which missingIDs have not returned, and nil for those.
func makeRestartReports(plan *wire.BootstrapPlan, missingIDs ...uint64) []*wire.NodeReport {
	reports := make([]*wire.NodeReport, len(plan.Nodes))
	for index, node := range plan.Nodes {
		if !slices.Contains(missingIDs, node.Id) {
			reports[index] = &wire.NodeReport{Node: node}
		}
	}
	for _, shard := range plan.Shards {
		var waiting []*wire.WaitingReplica
		for _, replica := range shard.Replicas {
			if reports[replica.NodeId-1] == nil {
				waiting = append(waiting, &wire.WaitingReplica{ShardId: shard.ShardId, AwaitedNodeId: replica.NodeId})
			}
		}
		for index, replica := range shard.Replicas {
			if report := reports[replica.NodeId-1]; index == 0 && waiting == nil {
				report.Serving = append(report.Serving, makeServing(shard, replica.NodeId, 1))
			} else if report != nil {
				report.Unconfirmed, report.WaitingReplicas = append(report.Unconfirmed, shard), append(report.WaitingReplicas, waiting...)
			}
		}
	}
	return reports
}

func makeStatusPoll(plan *wire.BootstrapPlan, missingIDs ...uint64) *StatusPoll {
	return NewStatusPoll(plan.ClusterId, plan.Nodes, makeRestartReports(plan, missingIDs...), startTime)
}

func listShardsOn(plan *wire.BootstrapPlan, nodeID uint64) (ids []uint64) {
	for _, shard := range plan.Shards {
		if slices.ContainsFunc(shard.Replicas, func(replica *wire.Replica) bool { return replica.NodeId == nodeID }) {
			ids = append(ids, shard.ShardId)
		}
	}
	return ids
}

func TestStatusOf600NodesNamesTheWaitingShardsAndTheCommand(t *testing.T) {
	plan := makePlan(t, 4000, 200, 200, 200)
	requireWait := func(status *wire.ClusterStatus, id uint64) {
		require.Len(t, status.RecoveryWaits, 1)
		wait := status.RecoveryWaits[0]
		require.Equal(t, plan.Nodes[id-1].Address, wait.Address)
		require.Equal(t, listShardsOn(plan, id), wait.ShardIds)
		require.Len(t, wait.ShardIds, int(status.UnavailableShardCount))
		require.Equal(t, fmt.Sprint("driftproof cluster declare-lost ", id), wait.Command)
	}
	catalogNode, dataNode := plan.Shards[0].Replicas[0].NodeId, plan.Shards[1].Replicas[0].NodeId
	requireWait(makeStatusPoll(plan, catalogNode).GetStatus(), catalogNode)

	require.Nil(t, makeStatusPoll(plan, dataNode).GetStatus(), "the catalog is available")
	c := loadPlan(plan, 1)
	sendReports(t, c, startTime, slices.Delete(makeRestartReports(plan, dataNode), int(dataNode-1), int(dataNode))...)
	requireWait(c.getStatus(startTime), dataNode)
}

func TestNodeThatAShardNeedsCannotBeDeclaredLost(t *testing.T) {
	plan := makePlan(t, 1, 2, 2, 2)
	var ids []uint64
	for _, replica := range plan.Shards[1].Replicas {
		ids = append(ids, replica.NodeId)
	}
	require.NoError(t, makeStatusPoll(plan, ids[0]).CheckLoss(ids[:1]))
	require.ErrorContains(t, makeStatusPoll(plan, ids[0]).CheckLoss(ids[:2]), "because it answers")
	require.ErrorContains(t, makeStatusPoll(plan, ids[0]).CheckLoss([]uint64{7}), "no node has ID 7")
	require.ErrorContains(t, makeStatusPoll(plan, ids[:2]...).CheckLoss(ids[:1]), "no majority of shard 2")
	for _, wait := range makeStatusPoll(plan, ids[:2]...).GetStatus().RecoveryWaits {
		require.Contains(t, wait.Remedy, "no majority of shard 2")
		require.Empty(t, wait.Command)
	}

	plan.Shards[1].Replicas = plan.Shards[1].Replicas[:1]
	require.ErrorContains(t, makeStatusPoll(plan, ids[0]).CheckLoss(ids[:1]), "no node that answers has a replica")
}

func TestWaitForARunningNodeOffersNoDeclaration(t *testing.T) {
	plan := makePlan(t, 1, 1, 1)
	for awaited, expected := range map[uint64]string{1: "restart it once without --join", 2: "Check the network"} {
		reports := []*wire.NodeReport{
			{Node: plan.Nodes[0], Unconfirmed: plan.Shards, WaitingReplicas: []*wire.WaitingReplica{{ShardId: 1, AwaitedNodeId: awaited}}},
			{Node: plan.Nodes[1]},
		}
		wait := NewStatusPoll(plan.ClusterId, plan.Nodes, reports, startTime).GetStatus().RecoveryWaits[0]
		require.Contains(t, wait.Remedy, expected)
		require.Empty(t, wait.Command)
	}
}
