package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestIdleShardLogsNoWatermarkAndEnforcesTheReportedOne(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		c.Sleep(15 * time.Second)
		descriptor, leader := c.Locate(tenant.ID, "key")
		getWatermark := func(node *Node) hlc.Timestamp {
			replica, _ := node.instance.components.Store.GetReplica(descriptor.ID())
			return replica.Watermark
		}
		follower := listOthers(c, leader)[0]
		logged := getWatermark(follower)
		c.Sleep(100 * time.Second)
		require.Equal(c, logged, getWatermark(follower))
		reported := getWatermark(leader)
		require.Greater(c, reported, logged.Add(90*time.Second))
		leader.Kill()
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, client.Get(tenant, "key", Read{At: reported - 1}).Code)
		require.True(c, client.Get(tenant, "key", Read{At: c.Now().Add(-time.Second).Timestamp()}).IsServed())
	})
}
