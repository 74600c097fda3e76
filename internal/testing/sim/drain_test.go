package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoppingNodeWaitsForAVoterThatIsDown(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		client.waitUntilReplicated()
		down, stopping := c.Nodes[1], c.Nodes[2]
		down.Kill()
		c.Sleep(time.Second)
		stopping.Stop()
		c.Sleep(drainTimeout / 3)
		require.True(c, stopping.IsOpen(), "the node stopped while its shards needed it for a majority")
		down.Start()
		c.Sleep(drainTimeout / 2)
		require.False(c, stopping.IsOpen(), "the node waits although the other voters are current")
	})
}

func TestNodesThatStopTogetherDoNotWaitForEachOther(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		c.NewClient().waitUntilReplicated()
		for _, node := range c.Nodes {
			node.Stop()
		}
		c.Sleep(drainTimeout / 2)
		for _, node := range c.Nodes {
			require.False(c, node.IsOpen(), "%s", node)
		}
	})
}
