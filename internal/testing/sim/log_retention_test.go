package sim

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortOutageOfANodeWithMuchDataNeedsNoSnapshot(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 64 << 10}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		writeKeys := func(count int) {
			for index := range count {
				require.True(c, client.Write(tenant, strconv.Itoa(index), Write{PaddingBytes: 128 << 10}).IsServed())
			}
			c.Sleep(truncationDelay)
		}
		writeKeys(512)
		restarted := listOthers(c, leader)[0]
		restarted.Kill()
		writeKeys(2)
		restarted.Start()
		c.WaitUntil("the node has caught up", func() bool { return restarted.instance.core != nil && restarted.instance.core.CheckCaughtUp() == nil })
		require.Zero(c, restarted.instance.components.Store.Stats().SnapshotsInstalled)
	})
}
