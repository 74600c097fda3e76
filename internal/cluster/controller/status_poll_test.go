package controller

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The survivor's descriptor lists a node that answers, but whose replica has moved to a silent node.
func TestPollCountsOnlyMembersThatAreHeld(t *testing.T) {
	plan := makePlan(t, 1, 2, 2, 2)
	shard := plan.Shards[1]
	silentID, formerID := shard.Replicas[0].NodeId, shard.Replicas[1].NodeId
	reports := makeRestartReports(plan, silentID)
	former := reports[formerID-1]
	former.Unconfirmed = slices.DeleteFunc(former.Unconfirmed, func(held *wire.Descriptor) bool { return held == shard })
	require.ErrorContains(t, NewStatusPoll(plan.ClusterId, plan.Nodes, reports, startTime).CheckLoss([]uint64{silentID}), "no majority of shard 2")
}

func TestPollUsesANewerDescriptorOfTheDirectory(t *testing.T) {
	plan := makePlan(t, 1, 2, 2, 2)
	moved := plan.Shards[1].CloneVT()
	silentID := moved.Replicas[0].NodeId
	moved.Generation, moved.Replicas[1] = moved.Generation+4, &wire.Replica{NodeId: 7, ReplicaId: 4}
	poll := makeStatusPoll(plan, silentID)
	require.NoError(t, poll.CheckLoss([]uint64{silentID}))
	poll.AddDirectory(&wire.Directory{Routes: []*wire.Route{{Shard: moved}}})
	require.ErrorContains(t, poll.CheckLoss([]uint64{silentID}), "no majority of shard 2")
}

func TestPollCountsAMemberThatHasMissedAMergeAndASplit(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	absorbed := plan.Shards[1]
	// The members of a merged shard have the replica IDs of its left half.
	successor := absorbed.CloneVT()
	successor.ShardId, successor.Generation = 100, absorbed.Generation+3
	for _, member := range successor.Replicas {
		member.ReplicaId = member.ReplicaId%3 + 1
	}
	reports := makeRestartReports(plan, 3)
	reports[0].Unconfirmed[slices.Index(reports[0].Unconfirmed, absorbed)] = successor
	require.NoError(t, NewStatusPoll(plan.ClusterId, plan.Nodes, reports, startTime).CheckLoss([]uint64{3}))
}
