package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The lagging node skips the merge and a split at the old boundary, and so keeps a sealed replica next to
// the left shard. A second merge with that replica would replace the new right half by its outdated keys.
func TestSealedShardIsAbsorbedOnlyOnce(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithoutLaggingNode()
		f.client.MustSplit(f.tenant.ID, "middle")
		f.client.MustPut(f.tenant, "right")
		left, _ := c.Locate(f.tenant.ID, "left")
		c.Sleep(truncationDelay)
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() != left.ID() }
		c.HealNetwork()
		// The controller would tell the lagging node that its sealed replica is obsolete, also through a relay.
		c.GetLink(f.lagging, f.acknowledging).IsCut, c.GetLink(f.lagging, f.leader).DropsCalls = true, true
		f.client.MustLead(f.tenant.ID, "left", f.lagging)
		require.True(c, f.hasSealed(f.lagging))
		_ = f.client.Merge(left, f.right) // A refusal is as correct as an abort.
		c.Sleep(time.Second)
		f.client.GetFromNode(f.lagging, f.tenant, "right", Read{})
	})
}

// The lagging node still counts as live when the merge starts, and lacks a write of the right shard.
func TestMergeWaitsForEveryReplicaOfTheRightShard(t *testing.T) {
	runScenario(t, untruncatedConfig, func(c *Cluster) {
		f := newMergeFixture(c)
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		c.Partition(f.lagging)
		f.client.MustPut(f.tenant, "right")
		require.NoError(c, f.client.Merge(f.left, f.right))
		c.Sleep(3 * time.Second)
		f.readFromLaggingNode()
	})
}

// The controller reports the merged shard to the lagging node before the left shard's leader sends it the merge.
func TestSealedReplicaKeepsItsKeysUntilItIsAbsorbed(t *testing.T) {
	runScenario(t, untruncatedConfig, func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithoutLaggingNode()
		c.HealNetwork()
		c.GetLink(f.leader, f.lagging).IsCut = true
		c.Sleep(6 * time.Second)
		f.readFromLaggingNode()
	})
}

// The engine has the states of the merged shard and of the sealed one, which overlap.
func TestPowerLossRightAfterSnapshotOfAMergedShard(t *testing.T) {
	runSnapshotScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithoutLaggingNode()
		c.Sleep(truncationDelay)
		f.lagging.instance.afterStep = func() {
			if f.hasAbsorbed(f.lagging) && f.hasSealed(f.lagging) {
				f.lagging.CutPower(1)
			}
		}
		c.HealNetwork()
		c.WaitUntil("the power is cut", func() bool { return !f.lagging.IsOpen() })
		f.lagging.Start()
		f.readFromLaggingNode()
	})
}

// The lagging node learns of the new right half while it installs a snapshot of the left one, and loses power before that ends.
// Another leader then sends it the merge and the split from its log, which need the sealed replica's keys.
func TestSealedReplicaKeepsItsKeysDuringASnapshotOfTheLeftShard(t *testing.T) {
	runSnapshotScenario(t, Config{SegmentBytes: 128 << 10, FlushInterval: time.Hour, NetworkLatency: 10 * time.Millisecond}, func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithoutLaggingNode()
		f.client.MustSplit(f.tenant.ID, "middle")
		f.truncateLeaderLog()
		right, _ := c.Locate(f.tenant.ID, "right")
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == right.ID() }
		f.lagging.BlocksEngineCalls = func() bool { return true }
		c.HealNetwork()
		c.WaitUntil("the installation starts", f.lagging.IsInEngineCall)
		f.lagging.instance.components.Store.ObserveDescriptor(right)
		c.Sleep(100 * time.Millisecond)
		f.lagging.FlushEngine()
		f.lagging.CutPower(1)
		f.lagging.BlocksEngineCalls = nil
		f.client.MustLead(f.tenant.ID, "left", f.acknowledging)
		f.client.MustLead(f.tenant.ID, "right", f.acknowledging)
		f.lagging.Start()
		c.Sleep(time.Second)
		f.lagging.DropsSnapshot = nil
		f.readFromLaggingNode()
	})
}
