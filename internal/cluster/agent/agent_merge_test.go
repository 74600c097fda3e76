package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

type manualClock struct {
	task.System
	now time.Time
}

func (c *manualClock) Now() time.Time { return c.now }

// The leader of a sealed shard whose left neighbour has left its node never applies their merge.
func TestAgentAsksAboutAReplicaThatStaysInAMerge(t *testing.T) {
	clock := &manualClock{now: time.Unix(1, 0)}
	agent := &Agent{config: Config{Runtime: clock}}
	sealed, ordinary := &wire.Descriptor{ShardId: 2}, &wire.Descriptor{ShardId: 3}
	replicas := []store.ReplicaStatus{
		{Route: &wire.Route{Shard: sealed, LeaderNodeId: 1}, IsLeader: true, IsServing: true, IsMerging: true},
		{Route: &wire.Route{Shard: ordinary, LeaderNodeId: 1}, IsLeader: true, IsServing: true},
	}
	require.Empty(t, agent.listUnconfirmed(replicas))
	clock.now = clock.now.Add(leaderlessDelay)
	require.Equal(t, []*wire.Descriptor{sealed}, agent.listUnconfirmed(replicas))
}
