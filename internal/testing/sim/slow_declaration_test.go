package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// slowSyncDelay makes the two syncs of a reservation outlast one inspection.
const slowSyncDelay = 800 * time.Millisecond

func TestDeclarationWaitsForASlowDisk(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		slow, lost := c.Nodes[1], c.Nodes[2]
		lost.Kill()
		lost.lostID, slow.SyncDelay = lost.id, slowSyncDelay
		ctx, cancel := c.driver.WithTimeout(context.Background(), 30*time.Second) // The command's default.
		defer cancel()
		unconfirmed, err := c.NewClient().session.DeclareNodesLost(ctx, []uint64{uint64(lost.id)})
		require.NoError(c, err)
		require.Empty(c, unconfirmed)
		slow.SyncDelay = 0
	})
}

func TestRebuildWaitsForASlowDisk(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		f.lagging.SyncDelay = slowSyncDelay
		f.killAndRebuild(f.leader, f.acknowledging)
		f.lagging.SyncDelay = 0
	})
}
