package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatAShardNeedsIsNotDeclaredLost(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		client.MustPut(client.MustCreateTenant("a"), "key")
		c.Nodes[1].Kill()
		c.Nodes[2].Kill()
		require.ErrorContains(c, client.DeclareLost(c.Nodes[1].ID()), "no majority of shard 1")
	})
}

// The declaration reaches the paused node although the catalog is unavailable when it resumes.
func TestLostNodeIsToldWithoutTheCatalog(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		lost := c.Nodes[2]
		resume := lost.Pause()
		lost.lostID = lost.ID()
		require.NoError(c, c.NewClient().DeclareLost(lost.ID()))
		c.Sleep(time.Second)
		c.Nodes[1].Kill()
		c.Sleep(5 * time.Second)
		resume()
		c.WaitUntil("the lost node gives up its ID", func() bool { return lost.instance.core.Membership().DescribeSelf().Id == 0 })
	})
}

// bootOldCopy rolls node's disk back, and returns the current disk once the node has quarantined the old one.
func bootOldCopy(c *Cluster, node *Node, old DiskImage) (current DiskImage) {
	node.Kill()
	current = node.CopyDisk()
	node.RestoreDisk(old, false)
	node.Start()
	c.WaitUntil("the node gives up its ID", func() bool {
		return node.instance.core != nil && node.instance.core.Membership().DescribeSelf().Id == 0
	})
	return current
}

func TestQuarantinedIDIsLostWithoutTheCatalog(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node := c.Nodes[2]
		id, old := node.ID(), node.CopyDisk()
		c.Sleep(time.Second)
		c.setConnected(c.Nodes[0], c.Nodes[1], false)
		bootOldCopy(c, node, old)
		for _, other := range listOthers(c, node) {
			c.WaitUntil("the former ID is lost", func() bool { return other.instance.core.Membership().IsLost(id) })
		}
		require.False(c, node.IsOpen())
	})
}

func TestOldCopyDoesNotRetireAnIDThatAShardNeeds(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node, client := c.Nodes[2], c.NewClient()
		old := node.CopyDisk()
		client.MustPut(client.MustCreateTenant("a"), "key")
		c.Sleep(time.Second)
		c.Nodes[1].Kill()
		current := bootOldCopy(c, node, old)
		c.Sleep(5 * time.Second)
		node.RestoreDisk(current, false)
		node.lostID = 0
	})
}

func TestOneDeclarationEndsTheWaitForAMissingZone(t *testing.T) {
	const nodeCount = 12
	runScenario(t, Config{NodeCount: nodeCount, ShardCount: nodeCount}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		put := client.MustPut(tenant, "key")
		var missingIDs, declarableIDs []uint64
		for index, node := range c.Nodes {
			node.CutPower(1)
			if index%c.config.ZoneCount == 0 {
				missingIDs, node.lostID = append(missingIDs, uint64(node.id)), node.id
			} else {
				node.Start()
			}
		}
		status, err := client.session.Status(context.Background())
		require.NoError(c, err)
		for _, wait := range status.RecoveryWaits {
			require.NotEmpty(c, wait.Command)
			declarableIDs = append(declarableIDs, wait.NodeId)
		}
		require.ElementsMatch(c, missingIDs, declarableIDs)
		unconfirmed, err := client.session.DeclareNodesLost(context.Background(), declarableIDs)
		require.NoError(c, err)
		require.Empty(c, unconfirmed)
		c.WaitUntil("every shard serves", func() bool { return len(c.ListRoutes()) == nodeCount+1 })
		require.Equal(c, put.Timestamp, client.Get(tenant, "key", Read{}).Version)
	})
}

func TestLostNodeSeeds(t *testing.T) {
	runSeeds(t, RunLostNodeSeed, listSeeds(*firstSeed, getSeedCount(24, 2)))
}
