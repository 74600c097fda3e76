package agent

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// makeReplicasWithLongBounds returns replicas whose descriptors exceed wire.MaxMessageBytes.
func makeReplicasWithLongBounds(isServing bool) (replicas []store.ReplicaStatus) {
	for _, route := range catalogtest.MakeRoutesWithLongBounds() {
		replicas = append(replicas, store.ReplicaStatus{Route: route, IsLeader: isServing, IsServing: isServing})
	}
	return replicas
}

func TestReportOfShardsWithLongBoundsFitsAMessage(t *testing.T) {
	agent, replicas := New(Config{Runtime: task.System{}}), makeReplicasWithLongBounds(true)
	// generations holds the shards that the controller counts as served.
	generations := map[uint64]uint64{}
	requireAllReported := func() {
		for range 20 {
			agent.sequence++
			report := &wire.NodeReport{Sequence: agent.sequence, BaseSequence: agent.baseSequence}
			agent.addServedShards(report, replicas)
			require.LessOrEqual(t, report.SizeVT(), wire.MaxMessageBytes)
			agent.AcknowledgeReport(report)
			for _, id := range report.StoppedShardIds {
				delete(generations, id)
			}
			for _, served := range report.Serving {
				generations[served.Route.Shard.ShardId] = served.Route.Shard.Generation
			}
			require.Equal(t, replicas[0].Route.Shard.Generation, slices.Min(slices.Collect(maps.Values(generations))))
		}
		require.Len(t, generations, len(replicas))
	}
	requireAllReported()

	clear(generations) // A new controller needs a complete report.
	agent.baseSequence = 0
	requireAllReported()

	for _, replica := range replicas {
		replica.Route.Shard.Generation++
	}
	requireAllReported()
}

func TestLeaderlessReplicasWithLongBoundsAreReportedInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		agent, replicas, isReported := New(Config{Runtime: task.System{}}), makeReplicasWithLongBounds(false), map[uint64]bool{}
		for range 20 {
			report := &wire.NodeReport{Unconfirmed: agent.listUnconfirmed(replicas)}
			require.LessOrEqual(t, report.SizeVT(), wire.MaxMessageBytes)
			for _, descriptor := range report.Unconfirmed {
				isReported[descriptor.ShardId] = true
			}
			time.Sleep(leaderlessDelay)
		}
		require.Len(t, isReported, len(replicas))
	})
}
