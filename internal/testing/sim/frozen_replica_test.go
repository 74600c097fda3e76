package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// The lagging node restarts with the whole merge in its log. If its engine lacked the right shard's writes, it would
// replay both shards side by side, and absorb the right one after the first of the cycles that those writes need.
func TestRightShardIsFlushedBeforeItsSeal(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 1 << 20, FlushInterval: time.Hour, WorkerCount: 1}, func(c *Cluster) {
		f := newMergeFixture(c)
		f.lagging.FlushEngine()
		for range 40 {
			require.True(c, f.client.Write(f.tenant, "right", Write{PaddingBytes: 512 << 10}).IsServed())
		}
		f.client.MustPut(f.tenant, "right")
		// The destruction of the absorbed replica would flush the engine.
		f.lagging.BlocksEngineCalls = func() bool { return f.hasAbsorbed(f.lagging) }
		f.client.MustMerge(f.tenant.ID, "left", "right")
		f.client.MustPut(f.tenant, "left")
		c.Sleep(time.Second)
		f.lagging.CutPower(1)
		f.lagging.BlocksEngineCalls = nil
		f.lagging.Start()
		f.readFromLaggingNode()
	})
}

// The lagging node misses the seal, and gets it as a snapshot. Its left replica absorbs the right one
// and applies a write during the installation, so the snapshot's keys are outdated by its end.
func TestSnapshotOfAFrozenReplicaKeepsLaterWrites(t *testing.T) {
	runSnapshotScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newMergeFixture(c)
		f.client.MustLead(keyspace.CatalogTenant, "", f.acknowledging)
		f.client.MustLead(f.tenant.ID, "left", f.lagging)
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		// The report of the lagging node's flush is in flight when the links are cut.
		c.GetLink(f.lagging, f.leader).BulkDelay = 800 * time.Millisecond
		require.NoError(c, f.client.Merge(f.left, f.right))
		c.WaitUntil("the lagging node freezes the right shard", func() bool { return f.findState(f.lagging, f.right.ID()).Merge.IsFrozen() })
		c.Sleep(500 * time.Millisecond)
		c.GetLink(f.lagging, f.leader).IsCut, c.GetLink(f.leader, f.lagging).IsCut = true, true
		f.acknowledging.refuseLeaderships() // Otherwise the left leader transfers leadership to it, which completes the merge.
		c.Sleep(truncationDelay)
		require.True(c, f.hasSealed(f.leader))
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool {
			if descriptor.ID() == f.right.ID() {
				f.lagging.BlocksEngineCalls = func() bool { return true }
			}
			return descriptor.ID() != f.right.ID()
		}
		c.HealNetwork()
		c.WaitUntil("the installation starts", f.lagging.IsInEngineCall)
		f.lagging.DropsSnapshot = nil
		f.client.MustLead(f.tenant.ID, "left", f.leader)
		c.WaitUntil("the lagging node absorbs the right shard", func() bool { return f.hasAbsorbed(f.lagging) })
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		f.lagging.BlocksEngineCalls = nil
		c.Sleep(time.Second)
		f.readFromLaggingNode()
		f.acknowledging.Kill()
		f.acknowledging.Start()
	})
}

// refuseLeaderships begins a drain, which lasts until the node restarts, and does not wait for it.
func (n *Node) refuseLeaderships() {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	_ = n.instance.components.Store.Drain(ctx) // It reports the cancellation.
}

// The left shard's snapshot ends before the key "right", and clears it. The sealed replica stays open until the installation returns.
func TestFrozenFollowerAnswersNoRead(t *testing.T) {
	config := makeTruncatingConfig(3)
	config.Retention = time.Minute
	runScenario(t, config, func(c *Cluster) {
		f := newMergeFixture(c)
		put := f.client.MustPut(f.tenant, "right")
		f.mergeWithoutLaggingNode()
		f.client.MustSplit(f.tenant.ID, "next")
		c.Sleep(truncationDelay)
		isIngested := func() bool { return f.findState(f.lagging, f.left.ID()).Merge == nil }
		f.lagging.BlocksEngineCalls = isIngested
		c.HealNetwork()
		c.WaitUntil("the lagging node ingests the snapshot", isIngested)
		c.Sleep(3 * time.Second) // A follower needs a recent safe point.
		require.Equal(c, f.right.ID(), f.findDescriptor(f.lagging, "right").ID())
		f.client.GetFromNode(f.lagging, f.tenant, "right", Read{At: put.Timestamp, AllowFollower: true})
	})
}

// An observation of the merge is queued when the left shard's snapshot takes the sealed replica's claim, and the
// node loses power before the ingestion. Without that replica, it would install the new right half and then replay the split over it.
func TestSealedReplicaOutlastsItsClaim(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 128 << 10, FlushInterval: time.Hour, NetworkLatency: 10 * time.Millisecond, WorkerCount: 1}, func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithoutLaggingNode()
		f.client.MustSplit(f.tenant.ID, "next")
		f.truncateLeaderLog()
		merged, _ := c.Locate(f.tenant.ID, "left")
		instance := f.lagging.instance
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool {
			if descriptor.ID() == f.left.ID() {
				instance.afterStep = func() { instance.components.Store.ObserveDescriptor(merged) }
			}
			return false
		}
		f.lagging.BlocksEngineCalls = func() bool { return true }
		c.HealNetwork()
		f.waitForStep("the installation starts", f.lagging.IsInEngineCall)
		instance.afterStep = nil
		c.Sleep(100 * time.Millisecond)
		f.lagging.FlushEngine()
		f.lagging.CutPower(1)
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == f.left.ID() }
		f.lagging.BlocksEngineCalls = nil
		f.lagging.Start()
		c.Sleep(3 * time.Second)
		f.client.MustLead(f.tenant.ID, "left", f.acknowledging)
		c.Sleep(time.Second)
		f.lagging.DropsSnapshot = nil
		f.readFromLaggingNode()
	})
}
