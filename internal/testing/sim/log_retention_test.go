package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReturningNodeCatchesUpFromTheRetainedLog(t *testing.T) {
	for name, test := range map[string]struct {
		outage                       time.Duration
		isSpaceScarce, needsSnapshot bool
	}{
		"within the retention": {outage: 10 * time.Second},
		"beyond the retention": {outage: 40 * time.Second, needsSnapshot: true},
		"without free space":   {outage: 10 * time.Second, isSpaceScarce: true, needsSnapshot: true},
	} {
		t.Run(name, func(t *testing.T) {
			config := makeTruncatingConfig(3)
			config.SegmentBytes, config.LogRetention = 64<<10, 30*time.Second
			runScenario(t, config, func(c *Cluster) {
				client, tenant, absent := createTenantWithKey(c)
				others := listOthers(c, absent)
				for _, node := range others {
					if test.isSpaceScarce {
						defer reportFreeSpace(node, 9<<20, 8<<20)()
					}
				}
				absent.Kill()
				waitForDeleteCommit(client, tenant)
				overwriteUntilTruncated(client, tenant)
				client.MustPut(tenant, "last")
				c.Sleep(test.outage / 2)
				_, leader := c.Locate(tenant.ID, "key")
				client.MustLead(tenant.ID, "key", others[1-slices.Index(others, leader)])
				c.Sleep(test.outage / 2)
				absent.Start()
				c.WaitUntil("the node opens", absent.IsOpen)
				waitForStoredVersions(c, tenant, "last", 1)
				require.Equal(c, test.needsSnapshot, absent.instance.components.Store.Stats().SnapshotsInstalled > 0)
			})
		})
	}
}
