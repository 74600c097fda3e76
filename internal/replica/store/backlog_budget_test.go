package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestBacklogsToOnePeerShareABudget(t *testing.T) {
	var budget backlogBudget
	var now time.Duration
	tryGrant := func(peer keyspace.NodeID, shard keyspace.ShardID) bool {
		return budget.tryGrant(peer, shard, backlogGrant{byteCount: 60, lastIndex: 20, expiresAt: now + backlogTimeout}, 100, now)
	}
	require.True(t, tryGrant(2, 1))
	require.True(t, tryGrant(2, 2))
	require.False(t, tryGrant(2, 3))
	require.True(t, tryGrant(2, 1), "a granted shard may need several rejections to find the follower's last entry")
	require.True(t, tryGrant(3, 3), "another peer has its own budget")

	budget.recordAcknowledgement(2, 1, 19, now)
	require.False(t, tryGrant(2, 3))
	budget.recordAcknowledgement(2, 1, 20, now)
	require.True(t, tryGrant(2, 3))

	budget.recordAcknowledgement(2, 2, 19, backlogTimeout/2)
	now = backlogTimeout
	require.True(t, tryGrant(2, 4), "the grant of shard 3 has expired")
	require.False(t, tryGrant(2, 5), "progress has extended the grant of shard 2")
}

func TestBacklogThatDoesNotFitReleasesItsGrant(t *testing.T) {
	var budget backlogBudget
	tryGrant := func(shard keyspace.ShardID, now time.Duration) bool {
		return budget.tryGrant(2, shard, backlogGrant{byteCount: 100, lastIndex: 20, expiresAt: now + backlogTimeout}, 100, now)
	}
	require.True(t, tryGrant(1, 0))
	budget.suspendGrant(2, 1, 0)
	require.False(t, tryGrant(1, 0))
	require.True(t, tryGrant(2, 0))

	budget.suspendGrant(2, 2, 0)
	budget.recordAcknowledgement(2, 2, 10, 0)
	require.True(t, tryGrant(2, 0), "the follower has acknowledged a snapshot")

	require.False(t, tryGrant(1, backlogRetryDelay-1))
	require.True(t, tryGrant(1, backlogRetryDelay))
}
