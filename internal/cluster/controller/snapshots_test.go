package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// A caller may resolve the outcome by a list, and then rely on the snapshot.
func TestSnapshotWithAnUnknownOutcomeLastsForItsTTL(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		session := kvclient.New(c.client, task.System{}).NewSession(0)
		held, err := session.CreateSnapshot(c.Context(), 24*time.Hour, kvclient.OptionalTimestamp{}, false)
		require.NoError(c, err)
		c.shards.Intercept(func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			response, err := c.deliverCall(ctx, address, request, execute)
			if request.Operation == wire.Operation_OPERATION_CONTROL {
				return nil, catalogtest.ErrLost
			}
			return response, err
		})
		_, err = session.CreateSnapshot(c.Context(), 24*time.Hour, kvclient.OptionalTimestamp{}, false)
		require.Equal(c, wire.Code_CODE_OUTCOME_UNKNOWN, wire.CodeOf(err))
		c.shards.Intercept(c.deliverCall)
		listed, err := session.ListSnapshots(c.Context())
		require.NoError(c, err)
		require.Len(c, listed, 2, "the attempts of one call make one snapshot")
		require.Equal(c, held, listed[0])
		time.Sleep(40 * time.Second)
		snapshots, err := session.ListSnapshots(c.Context())
		require.NoError(c, err)
		require.Equal(c, listed, snapshots, "a listed snapshot was deleted before its TTL")
	})
}

func TestSessionsFreshSnapshotIsAboveEveryShard(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		for index := range c.plan.Shards {
			time.Sleep(time.Second)
			acknowledged := c.clock.Read().Timestamp().Add(700 * time.Millisecond)
			c.shards.Update(func(shards []*catalogtest.Shard) { shards[index].HighWater = acknowledged })
			snapshot, err := kvclient.New(c.client, task.System{}).NewSession(0).CreateSnapshot(c.Context(), time.Hour, kvclient.OptionalTimestamp{}, false)
			require.NoError(c, err)
			require.GreaterOrEqual(c, snapshot.Timestamp, acknowledged, "T9")
		}
	})
}
