package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The image holds the left shard's lock, but neither the right shard's last write nor its freeze.
// Only the right shard's leader observes a later state, so the left shard's leader sends the node the merge entry.
func TestRolledBackNodeDoesNotAbsorbAShardWhoseFreezeItLost(t *testing.T) {
	runScenario(t, untruncatedConfig, func(c *Cluster) {
		f := newMergeFixture(c)
		restored, observer := f.lagging, f.acknowledging
		f.client.MustLead(f.tenant.ID, "right", observer)
		c.setConnected(restored, observer, false)
		f.client.MustPut(f.tenant, "right")
		require.NoError(c, f.client.Merge(f.left, f.right))
		f.waitForStep("the node applies the lock", func() bool { return f.findState(restored, f.left.ID()).Merge != nil })
		c.setConnected(restored, f.leader, false)
		id, image := restored.id, restored.CopyDisk()
		c.setConnected(restored, observer, true)
		c.WaitUntil("the leader absorbs the right shard", func() bool { return f.hasAbsorbed(f.leader) })

		restored.RestoreDisk(image, false)
		c.setConnected(restored, observer, false)
		c.setConnected(restored, f.leader, true)
		restored.Start()
		c.Sleep(2 * time.Second)
		merged, _ := c.Locate(f.tenant.ID, "right")
		_ = f.client.TransferLeader(merged, id) // Refused if the node has stopped.
		c.Sleep(time.Second)
		require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
		require.False(c, restored.id == id && f.hasAbsorbed(restored), "the node absorbed the shard under its rolled-back ID")
	})
}

// The log is current, so no recovery precedes its replay. The left shard replays the merge before the right one its last write
// in about a third of the schedules.
func TestOlderEngineDoesNotAbsorbAShardWhoseFreezeItLost(t *testing.T) {
	runScenarioWithSeeds(t, getSeedCount(20, 1), untruncatedConfig, func(c *Cluster) {
		f := newMergeFixture(c)
		restored := f.lagging
		restored.FlushEngine()
		image := restored.CopyDisk()
		f.client.MustPut(f.tenant, "right")
		// The destruction of the right replica would be a second proof of the rollback.
		restored.BlocksEngineCalls = func() bool { return f.hasAbsorbed(restored) }
		f.client.MustMerge(f.tenant.ID, "left", "right")
		c.Sleep(time.Second)
		require.True(c, f.hasAbsorbed(restored))

		restored.RestoreDirectory(image, "engine", false)
		c.Heal()
		c.Sleep(3 * time.Second)
		c.WaitUntilSettled()
		f.readFromLaggingNode()
	})
}
