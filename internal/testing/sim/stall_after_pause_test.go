package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The leader's node has excluded the paused one (R4), and cannot readmit it without a sync.
func TestLeaderWhoseDiskStallsJustAfterAFollowersPauseIsReplaced(t *testing.T) {
	runScenario(t, Config{RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		resume := f.lagging.Pause()
		c.Sleep(4 * time.Second)
		f.leader.StallDisk(time.Hour)
		resume()
		isWritable := isWritableWithin(f.client, f.tenant, "right", 15*time.Second)
		f.leader.StallDisk(0)
		require.True(t, isWritable, "two healthy nodes of three do not serve")
	})
}
