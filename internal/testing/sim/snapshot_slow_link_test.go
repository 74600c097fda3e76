package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSnapshotSurvivesALeaderChangeOnASlowLink(t *testing.T) {
	const mebibyteCount = 40
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		tenant := missLargeShard(c, mebibyteCount)
		startDistantCopy(c, 100*time.Millisecond)
		c.WaitUntil("the window has grown", func() bool { return countSnapshotBytes(c.Nodes[0]) > 16<<20 })
		link := c.GetLink(c.Nodes[0], c.Nodes[2])
		link.CallByteTime = time.Second / (200 << 10)
		c.Sleep(2 * time.Second)
		c.NewClient().MustLead(tenant.ID, "key", c.Nodes[1])
		c.Sleep(20 * time.Second)
		link.Delay += 2 * time.Second // A full link also delays heartbeats, so the sender briefly counts as dead.
		c.Sleep(2 * time.Second)
		link.Delay -= 2 * time.Second
		c.Sleep(2 * time.Second)
		link.CallByteTime = 0
		waitForStoredVersions(c, tenant, "last", 1)
		require.EqualValues(c, mebibyteCount, (countSnapshotBytes(c.Nodes[0])+countSnapshotBytes(c.Nodes[1]))>>20)
	})
}

// The first leader gives up while it cannot reach the receiver, so the first attempts to cancel its transfer fail.
func TestAbandonedSnapshotDoesNotDelayTheNextLeader(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		tenant := missLargeShard(c, 40)
		startDistantCopy(c, 100*time.Millisecond)
		c.WaitUntil("the window has grown", func() bool { return countSnapshotBytes(c.Nodes[0]) > 16<<20 })
		c.Partition(c.Nodes[2])
		c.NewClient().MustLead(tenant.ID, "key", c.Nodes[1])
		c.Sleep(3 * time.Second)
		c.GetLink(c.Nodes[0], c.Nodes[2]).IsCut, c.GetLink(c.Nodes[2], c.Nodes[0]).IsCut = false, false
		c.Sleep(time.Second)
		c.HealNetwork()
		healedAt := c.now
		waitForStoredVersions(c, tenant, "last", 1)
		require.Less(c, c.now-healedAt, 10*time.Second)
	})
}
