package controller

import (
	"context"
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/knownissue"
	"github.com/driftproof/driftproof/internal/store"
	"github.com/driftproof/driftproof/internal/task"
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

func TestReportOfShardsWithLongBoundsFitsAMessage(t *testing.T) {
	makeBound := func(index uint64) []byte {
		return binary.BigEndian.AppendUint64(make([]byte, keyspace.MaxKeyBytes-8), index)
	}
	var replicas []store.ReplicaStatus
	for index := range uint64(8400) {
		shard := &wire.Descriptor{ShardId: index + 2, StartKey: makeBound(index), EndKey: makeBound(index + 1)}
		replicas = append(replicas, store.ReplicaStatus{Route: &wire.Route{Shard: shard, LeaderNodeId: 1}, IsLeader: true, IsServing: true})
	}
	report := &wire.NodeReport{Sequence: 1}
	NewAgent(AgentConfig{Runtime: task.System{}}).addServedShards(report, replicas)
	require.NotEmpty(t, report.Serving)
	require.LessOrEqual(knownissue.ExpectFailure(t), report.SizeVT(), wire.MaxMessageBytes)
}
