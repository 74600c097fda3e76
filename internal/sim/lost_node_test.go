package sim

import (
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
		c.WaitUntil("the lost node gives up its ID", func() bool { return lost.instance.core.Member().DescribeSelf().Id == 0 })
	})
}
