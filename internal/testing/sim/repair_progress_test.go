package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// keepWriting runs writers on key until the returned function is called.
func keepWriting(c *Cluster, tenant kvclient.TenantInfo, key string, writerCount int, interval time.Duration) (stop func()) {
	isStopped := false
	for range writerCount {
		c.Go(func() {
			for client := c.NewClient(); !isStopped && !c.monitor.isStopped; c.Sleep(c.drawDuration(0, 2*interval)) {
				client.Write(tenant, key, Write{})
			}
		})
	}
	return func() { isStopped = true }
}

// isReplacedWithin reports whether the shard of key has only voters, and none on node, within timeout.
func isReplacedWithin(c *Cluster, tenant kvclient.TenantInfo, key string, node *Node, timeout time.Duration) bool {
	return isTrueWithin(c, timeout, func() bool {
		descriptor, _ := c.Locate(tenant.ID, key)
		return descriptor.IsStable() && descriptor.FindByNode(node.id) == nil
	})
}

func TestDistantLearnerOfABusyShardIsPromoted(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: 5 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		distant := f.findSpare(f.lagging)
		c.visitCrossingLinks([]*Node{distant}, func(out, in *Link) { out.Delay, in.Delay = 150*time.Millisecond, 150*time.Millisecond })
		f.lagging.Kill()
		c.Sleep(4 * time.Second)
		defer keepWriting(c, f.tenant, "right", 2, 5*time.Millisecond)()
		require.True(c, isReplacedWithin(c, f.tenant, "right", f.lagging, 10*time.Second))
	})
}
