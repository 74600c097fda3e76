package controller

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

// One process starts on an old disk, quarantines it and rejoins, so both IDs have its start count.
func TestDelayedRegistrationDoesNotDisplaceTheRejoinedNode(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const id = 6
		c.getStatus()
		refused := c.getNode(id).node.CloneVT()
		refused.StartCount++
		c.stopNode(id)
		// A shard without a leader is not repaired, and keeps every ID from being retired permanently.
		c.shards.Update(func(shards []*catalogtest.Shard) { shards[1].Elect(0) })
		rejoined := &wire.Node{Address: refused.Address, DiskToken: "rejoined", StartCount: refused.StartCount}
		joined, err := c.join(rejoined)
		require.NoError(c, err)
		rejoined.Id = joined.NodeId
		c.startNode(rejoined, nil)
		time.Sleep(time.Second)

		_, err = c.join(refused)
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err))
		require.False(c, c.getStatus().Nodes[id].Retired)
	})
}

func TestRepeatedJoinDoesNotDisplaceANodeThatIsReturning(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		const id, commitDuration = 6, 200 * time.Millisecond
		c.getStatus()
		returning := c.getNode(id).node.CloneVT()
		successor := &wire.Node{Address: returning.Address, DiskToken: "empty", StartCount: returning.StartCount + 1}
		returning.StartCount += 2
		c.stopNode(id)
		// A shard without a leader is not repaired, and keeps every ID from being retired permanently.
		c.shards.Update(func(shards []*catalogtest.Shard) { shards[1].Elect(0) })
		joined, err := c.join(successor)
		require.NoError(c, err)

		c.shards.Intercept(func(ctx context.Context, address string, request *wire.Request, execute func() *wire.Response) (*wire.Response, error) {
			response, err := c.deliverCall(ctx, address, request, execute)
			if request.Operation == wire.Operation_OPERATION_TRANSACTION {
				time.Sleep(commitDuration)
			}
			return response, err
		})
		returned := make(chan error, 1)
		go func() {
			_, err := c.join(returning)
			returned <- err
		}()
		time.Sleep(commitDuration / 2)
		repeated, err := c.join(successor)
		require.NoError(c, err)
		require.Equal(c, joined.NodeId, repeated.NodeId)
		require.NoError(c, <-returned)
		require.False(c, c.getStatus().Nodes[id-1].Retired, "the repeated join has displaced the returned node")
	})
}
