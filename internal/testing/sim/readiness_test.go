package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (n *Node) isUsable() bool { return n.IsOpen() && n.instance.core.CheckUsable() == nil }

func waitUntilAllAreUsable(c *Cluster) {
	for _, node := range c.Nodes {
		c.WaitUntil("the node is ready", node.isUsable)
	}
}

// With one data shard on seven nodes, some have both shards, one, or none.
func TestOnlyANodeThatIsCutOffBecomesUnready(t *testing.T) {
	runScenario(t, Config{NodeCount: 7, ShardCount: 1}, func(c *Cluster) {
		for _, isolated := range c.Nodes {
			waitUntilAllAreUsable(c)
			c.Partition(isolated)
			for range 60 {
				c.Sleep(100 * time.Millisecond)
				for _, other := range listOthers(c, isolated) {
					require.NoError(c, other.instance.core.CheckUsable())
				}
			}
			require.ErrorContains(c, isolated.instance.core.CheckUsable(), "cut off")
			c.HealNetwork()
		}
		waitUntilAllAreUsable(c)
	})
}

// Every shard, the catalog included, loses its majority to some pair of nodes.
func TestOutageOfSomeShardsLeavesTheOtherNodesReady(t *testing.T) {
	runScenario(t, Config{NodeCount: 5, ShardCount: 5}, func(c *Cluster) {
		for index, first := range c.Nodes {
			for _, second := range c.Nodes[:index] {
				waitUntilAllAreUsable(c)
				c.Partition(first, second)
				c.Sleep(6 * time.Second)
				for _, other := range listOthers(c, first) {
					require.True(c, other == second || other.isUsable())
				}
				c.HealNetwork()
			}
		}
	})
}

// A node that fails the check ends the watches whose polls fail. Some pair has the majority of a shard, and so stays ready.
func TestOnlyTheNodesOfAMinorityPartitionEndTheirWatches(t *testing.T) {
	runScenario(t, Config{NodeCount: 5, ShardCount: 10}, func(c *Cluster) {
		readyCount := 0
		for index, first := range c.Nodes {
			for _, second := range c.Nodes[:index] {
				waitUntilAllAreUsable(c)
				c.Partition(first, second)
				c.Sleep(6 * time.Second)
				for _, other := range listOthers(c, first) {
					require.True(c, other == second || other.instance.core.CheckInMajority() == nil)
				}
				// If the pair has the catalog, one of them still reaches the controller.
				require.Error(c, errors.Join(first.instance.core.CheckInMajority(), second.instance.core.CheckInMajority()))
				if first.isUsable() && second.isUsable() {
					readyCount++
				}
				c.HealNetwork()
			}
		}
		require.Positive(c, readyCount)
	})
}
