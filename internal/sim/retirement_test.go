package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The request to add a replica reaches the leader after the controller has found the node empty.
func TestLeavingNodeReceivesNoReplica(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		leaving := f.findSpare(f.lagging)
		_, err := f.client.session.SetNodeMode(t.Context(), leaving.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		f.waitForStep("the node is empty or retired", func() bool {
			progress, _ := f.client.session.SetNodeMode(t.Context(), leaving.id, nil)
			return progress.GetComplete()
		})
		for _, other := range listOthers(c, leaving) {
			c.GetLink(leaving, other).DropsCalls = true // It does not learn of its retirement.
		}
		require.NoError(c, f.client.ChangeReplicas(f.original, leaving.id, f.lagging.id))
		for deadline := c.now + 2*time.Second; c.now < deadline; c.Sleep(time.Millisecond) {
			require.Empty(c, leaving.ListReplicas())
		}
		leaving.WipeDisk()
	})
}
