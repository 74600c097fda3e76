package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// Each empty directory is rebuilt before the next node misses its volume, so the cluster sees two replaced disks.
func TestShardServesAfterTwoVolumesHideItsReplicas(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant, nodes := client.MustCreateTenant("a"), c.Nodes[:2]
		for _, node := range nodes {
			bootEmpty(c, node)
			c.WaitUntilSettled()
		}
		put := client.MustPut(tenant, "key")
		isServed := func() bool { return client.Get(tenant, "key", Read{}).Version == put.Timestamp }
		var hiddenVolumes []*volume
		for _, node := range nodes {
			node.CutPower(1)
			hiddenVolumes = append(hiddenVolumes, &volume{disk: node.disk, id: node.id})
			node.MountVolume()
		}
		for _, node := range nodes {
			node.Start()
		}
		c.Sleep(15 * time.Second)
		require.True(knownissue.ExpectFailure(t), isServed())

		// Nothing is deleted, so unmounting the volumes again recovers the write.
		for index, node := range nodes {
			node.unmounted = hiddenVolumes[index]
			node.MountVolume()
			node.Start()
		}
		c.WaitUntil("the hidden replicas serve the write", isServed)
	})
}
