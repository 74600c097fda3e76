package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The request to add a replica reaches the leader after the node has confirmed that it is empty.
func TestLeavingNodeReceivesNoReplica(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		leaving := f.findSpare(f.lagging)
		_, err := f.client.session.SetNodeMode(t.Context(), leaving.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		f.waitForStep("the node confirms that it is empty", func() bool { return leaving.instance.components.Store.GetVacatedVersion() != 0 })
		// Without reports, the controller neither removes the learner nor stops the node.
		for _, node := range c.Nodes {
			for _, other := range listOthers(c, node) {
				c.GetLink(node, other).DropsCalls = other != leaving
			}
		}
		require.NoError(c, f.client.ChangeReplicas(f.original, leaving.id, f.lagging.id))
		for deadline := c.now + 2*time.Second; c.now < deadline; c.Sleep(time.Millisecond) {
			require.Empty(c, leaving.ListReplicas(), "a leaving node received a replica")
		}
		leaving.WipeDisk()
	})
}
