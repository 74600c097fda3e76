package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestNodeThatMissedADecommissionCompletesAMajority(t *testing.T) {
	runScenario(t, Config{ZoneSizes: []int{1, 1, 2}, RepairDelay: time.Hour}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		outdated, failed, replaced := c.Nodes[0], c.Nodes[1], c.Nodes[2]
		c.Sleep(5 * time.Second)
		outdated.Kill()
		replaced.isDecommissioned = true
		c.WaitUntil("the decommission begins", func() bool {
			_, err := client.session.SetNodeMode(t.Context(), replaced.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
			return err == nil
		})
		c.WaitUntil("the decommissioned node exits", func() bool { return !replaced.IsOpen() })
		failed.Kill()
		outdated.Start()
		require.True(c, isWritableWithin(client, tenant, "key", 20*time.Second), "two of three voters run, but no put succeeds")
		replaced.WipeDisk()
	})
}
