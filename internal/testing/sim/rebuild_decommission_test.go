package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestRebuildDoesNotWaitForANodeThatCompletesItsDecommission(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		leaving := c.Nodes[slices.IndexFunc(c.Nodes, func(node *Node) bool { return len(node.ListReplicas()) == 0 })]
		f.lagging.Kill()
		c.Sleep(4 * time.Second)
		c.Go(func() {
			c.WaitUntil("the node is declared lost", func() bool { return leaving.instance.core.Membership().IsLost(f.lagging.id) })
			leaving.isDecommissioned = true
			_, err := c.NewClient().session.SetNodeMode(t.Context(), leaving.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
			require.NoError(c, err)
		})
		startedAt := c.Now()
		_, err := f.client.Rebuild(true, f.lagging)
		require.NoError(c, err)
		require.False(c, leaving.IsOpen(), "the decommission has outlasted the rebuild")
		require.Less(c, time.Duration(c.Now()-startedAt), 25*time.Second)
		leaving.WipeDisk()
		leaving.isDecommissioned = false
	})
}
