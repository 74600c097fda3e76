package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// schedulerFixture has a capacity for two backlogs.
type schedulerFixture struct {
	backlogScheduler
	resumed []keyspace.ShardID
}

func newSchedulerFixture() *schedulerFixture {
	f := new(schedulerFixture)
	f.capacityBytes, f.peers = 100, map[keyspace.NodeID]*peerBacklogs{}
	f.resume = func(response envelope) { f.resumed = append(f.resumed, response.shard) }
	return f
}

func (f *schedulerFixture) requestBacklog(node keyspace.NodeID, shard keyspace.ShardID) bool {
	return f.requestGrant(backlog{response: envelope{node: node, shard: shard}, byteCount: 60, lastIndex: 20}, 0)
}

func TestBacklogsToOnePeerShareABudget(t *testing.T) {
	f := newSchedulerFixture()
	require.True(t, f.requestBacklog(2, 1))
	require.True(t, f.requestBacklog(2, 2))
	for _, shard := range []keyspace.ShardID{5, 4, 5, 3} {
		require.False(t, f.requestBacklog(2, shard))
	}
	require.True(t, f.requestBacklog(2, 1), "a granted shard may need several rejections to find the follower's last entry")
	require.True(t, f.requestBacklog(3, 3), "another peer has its own budget")

	f.recordAcknowledgement(2, 1, 19, 0)
	require.Empty(t, f.resumed)
	f.recordAcknowledgement(2, 1, 20, 0)
	require.Equal(t, []keyspace.ShardID{5}, f.resumed)
	require.True(t, f.requestBacklog(2, 5))

	f.recordAcknowledgement(2, 2, 19, backlogTimeout/2)
	f.removeExpired(backlogTimeout)
	require.Equal(t, []keyspace.ShardID{5, 4}, f.resumed, "the grant of shard 5 has expired, and progress has extended that of shard 2")
}

func TestBacklogThatDoesNotFitReleasesItsGrant(t *testing.T) {
	f := newSchedulerFixture()
	for shard := range keyspace.ShardID(3) {
		f.requestBacklog(2, shard)
	}
	f.pauseFollower(2, 1, followerPause{until: time.Second}, 0)
	require.Equal(t, []keyspace.ShardID{2}, f.resumed)
	require.True(t, f.getPause(2, 1).isActive(time.Second-1, false, nil))
	require.False(t, f.getPause(2, 1).isActive(time.Second, false, nil))
}
