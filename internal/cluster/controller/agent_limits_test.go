package controller

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSafePointArrivesAlthoughEveryAnswerTakesOverTenSeconds(t *testing.T) {
	const delay = 11 * time.Second
	runWithCluster(t, func(c *testCluster) {
		time.Sleep(2 * time.Second)
		c.shards.Intercept(func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			ctx, cancel := context.WithTimeout(ctx, request.GetTimeout())
			defer cancel()
			if err := (task.System{}).Sleep(ctx, delay); err != nil {
				return nil, err
			}
			return c.deliverCall(ctx, address, request, execute)
		})
		time.Sleep(10 * time.Minute)
		lag := c.clock.Read().Timestamp().Sub(hlc.Timestamp(c.getNode(1).safePoint.Load()))
		require.GreaterOrEqual(c, lag, testRetention)
		require.Less(c, lag, 8*time.Minute, "lag of the safe point")
	})
}

// makeReplicasWithLongBounds returns replicas whose descriptors exceed wire.MaxMessageBytes.
func makeReplicasWithLongBounds(isServing bool) (replicas []store.ReplicaStatus) {
	makeBound := func(index uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, keyspace.MaxKeyBytes-8), index)
	}
	for index := range uint64(8400) {
		shard := &wire.Descriptor{ShardId: index + 2, StartKey: makeBound(index), EndKey: makeBound(index + 1)}
		replicas = append(replicas, store.ReplicaStatus{Route: &wire.Route{Shard: shard}, IsLeader: isServing, IsServing: isServing})
	}
	return replicas
}

func TestReportOfShardsWithLongBoundsFitsAMessage(t *testing.T) {
	agent, replicas := NewAgent(AgentConfig{Runtime: task.System{}}), makeReplicasWithLongBounds(true)
	// generations holds the shards that the controller counts as served.
	generations := map[uint64]uint64{}
	requireAllReported := func() {
		for range 20 {
			agent.sequence++
			report := &wire.NodeReport{Sequence: agent.sequence, BaseSequence: agent.baseSequence}
			agent.addServedShards(report, replicas)
			require.LessOrEqual(t, report.SizeVT(), wire.MaxMessageBytes)
			agent.acknowledgeReport(report)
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
		agent, replicas, isReported := NewAgent(AgentConfig{Runtime: task.System{}}), makeReplicasWithLongBounds(false), map[uint64]bool{}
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
