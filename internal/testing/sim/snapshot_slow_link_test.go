package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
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
		link.CallByteTime = 0
		waitForStoredVersions(c, tenant, "last", 1)
		require.EqualValues(knownissue.ExpectFailure(t), mebibyteCount, (countSnapshotBytes(c.Nodes[0])+countSnapshotBytes(c.Nodes[1]))>>20)
	})
}
