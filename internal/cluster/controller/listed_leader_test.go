package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestListOfShardsNamesNoDeadLeader(t *testing.T) {
	runWithCluster(t, func(c *testCluster) {
		countLeaderships := func() map[uint64]int {
			listing, err := c.client.ListShards(c.Context())
			require.NoError(c, err)
			counts := map[uint64]int{}
			for _, route := range listing.Directory.Routes {
				counts[route.LeaderNodeId]++
			}
			return counts
		}
		expected := countLeaderships()
		dead := c.getNode(c.getCatalogLeader()%uint64(len(c.plan.Nodes)) + 1)
		require.NotZero(c, expected[dead.node.Id])
		require.Zero(c, expected[0])
		dead.stop() // Its shards elect no successor.
		c.running.Delete(dead.node.Address)
		time.Sleep(nodeTimeout)
		expected[0] = expected[dead.node.Id]
		delete(expected, dead.node.Id)
		require.Equal(c, expected, countLeaderships())
	})
}
