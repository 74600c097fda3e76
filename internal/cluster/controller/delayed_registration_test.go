package controller

import (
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
