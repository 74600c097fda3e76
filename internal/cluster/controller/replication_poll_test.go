package controller

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

// GetReplication finds every voter current.
func (n *testNode) GetReplication(_ context.Context, node, _ keyspace.NodeID) (*wire.NodeReplication, error) {
	result := &wire.NodeReplication{CanGrant: true}
	n.shards.Update(func(shards []*catalogtest.Shard) {
		for _, shard := range shards {
			if shard.Route.LeaderNodeId == uint64(node) {
				led := &wire.ShardReplication{Route: shard.Route}
				for _, replica := range shard.Route.Shard.Replicas {
					led.CurrentNodeIds = append(led.CurrentNodeIds, replica.NodeId)
				}
				result.LedShards = append(result.LedShards, led)
			}
		}
	})
	return result, nil
}

func (n *testNode) CheckCatalogSpace() error { return nil }

func (n *testNode) HasLease(context.Context, keyspace.ShardID, uint64) bool { return false }

func TestLostVoterBeyondTheReplicationFactorIsMissing(t *testing.T) {
	plan := makePlan(t, 1, 2, 2, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	sendReports(t, c, startTime, reports...)
	shard := c.shards[0]
	require.Len(t, shard.route.Shard.Replicas, 5)
	require.False(t, c.isUnderReplicated(shard, nil, startTime))
	c.mergeNode(&wire.NodeRecord{Node: plan.Nodes[4], Retired: true, Lost: true, Version: 1}, startTime)
	require.Equal(t, 3, placement.GetReplicationFactor(keyspace.CatalogShard, c.nodeCount))
	require.True(t, c.isUnderReplicated(shard, nil, startTime))
}

func TestAnswerWithLongBoundsFitsAMessageAndCountsItsVoters(t *testing.T) {
	plan := makePlan(t, 2, 1, 1, 1)
	c := loadPlan(plan, 1)
	sendReports(t, c, startTime, makeReports(plan)...)
	answer := &wire.NodeReplication{CanGrant: true}
	for _, route := range catalogtest.MakeRoutesWithLongBounds() {
		route.Shard.ShardId += 100
		answer.LedShards = append(answer.LedShards, &wire.ShardReplication{Route: route})
	}
	for _, shard := range c.shards {
		answer.LedShards = append(answer.LedShards, &wire.ShardReplication{Route: shard.route, CurrentNodeIds: []uint64{1, 2, 3}})
	}
	require.Greater(t, answer.SizeVT(), wire.MaxMessageBytes)
	answer.OmitExcessBounds()
	require.Less(t, answer.SizeVT(), 2<<20)
	require.NotEmpty(t, c.shards[1].route.Shard.StartKey, "the original descriptor")

	found := &replicationPoll{answers: map[keyspace.NodeID]*wire.NodeReplication{}, led: wire.LedShards{}}
	require.Empty(t, c.mergeAnswers(found, []keyspace.NodeID{1, 2, 3}, []*wire.NodeReplication{answer, {CanGrant: true}, {CanGrant: true}}, startTime))
	requireShardCounts(t, c.buildStatus(found, startTime), 0, 0)
	found.getLeaderView(c.shards[1]).CurrentNodeIds = []uint64{1, 2}
	requireShardCounts(t, c.buildStatus(found, startTime), 0, 1)
}

func TestShardServesIfAVoterFollowsALeaderThatHasNotAnswered(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c := loadPlan(plan, 1)
	sendReports(t, c, startTime, makeReports(plan)...)
	shard := c.shards[1]
	former := keyspace.NodeID(shard.route.LeaderNodeId)
	successor := former%3 + 1
	answer := &wire.NodeReplication{CanGrant: true}
	found := &replicationPoll{answers: map[keyspace.NodeID]*wire.NodeReplication{former: answer}}
	require.Zero(t, c.findServingLeader(shard, found, startTime))
	answer.FollowedLeaders = []*wire.FollowedLeader{{NodeId: uint64(successor), ShardIds: []uint64{shard.route.Shard.ShardId}}}
	require.EqualValues(t, successor, c.findServingLeader(shard, found, startTime))
	found.answers[successor] = &wire.NodeReplication{CanGrant: true}
	require.Zero(t, c.findServingLeader(shard, found, startTime), "the successor's own answer decides")
}
