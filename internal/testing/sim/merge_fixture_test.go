package sim

import (
	"bytes"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/storage/mvcc"
	"github.com/driftproof/driftproof/internal/wire"
)

// untruncatedConfig keeps the logs, so that a lagging replica catches up without a snapshot.
var untruncatedConfig = Config{SegmentBytes: 1 << 20, NetworkLatency: 10 * time.Millisecond}

// mergeFixture is a splitFixture whose shard is split at the key "middle", without a partition.
type mergeFixture struct {
	*splitFixture
	// left and right are the descriptors before the merge.
	left, right *wire.Descriptor
}

func newMergeFixture(c *Cluster) *mergeFixture {
	f := &mergeFixture{splitFixture: newSplitFixture(c)}
	c.HealNetwork()
	f.client.MustPut(f.tenant, "left")
	f.client.MustSplit(f.tenant.ID, "middle")
	c.WaitUntilSettled()
	f.client.MustLead(f.tenant.ID, "left", f.leader)
	f.left, _ = c.Locate(f.tenant.ID, "left")
	f.right, _ = c.Locate(f.tenant.ID, "right")
	return f
}

// findState returns the applied state of node's replica of a shard, or nil.
func (f *mergeFixture) findState(node *Node, id keyspace.ShardID) *wire.ShardState {
	shards, err := node.instance.components.Engine.LoadShards()
	require.NoError(f, err)
	if index := slices.IndexFunc(shards, func(stored mvcc.StoredShard) bool { return stored.State.Shard.ID() == id }); index >= 0 {
		return shards[index].State
	}
	return nil
}

func (f *mergeFixture) hasSealed(node *Node) bool {
	return f.findState(node, f.right.ID()).GetMerge().GetPhase() == wire.MergePhase_MERGE_PHASE_SEALED
}

func (f *mergeFixture) hasAbsorbed(node *Node) bool {
	return bytes.Equal(f.findState(node, f.left.ID()).GetShard().GetEndKey(), f.right.EndKey)
}

// mergeWithoutLaggingNode partitions the lagging node between the seal and the last step of the merge.
// It also moves the controller to the acknowledging node.
func (f *mergeFixture) mergeWithoutLaggingNode() {
	f.client.MustLead(f.tenant.ID, "right", f.lagging)
	f.client.MustLead(keyspace.CatalogTenant, "", f.acknowledging)
	require.NoError(f, f.client.Merge(f.left, f.right))
	f.waitForStep("the lagging node seals the right shard", func() bool { return f.hasSealed(f.lagging) })
	f.Partition(f.lagging)
	f.WaitUntil("the leader absorbs the right shard", func() bool { return f.hasAbsorbed(f.leader) })
}

// truncateLeaderLog needs a cluster with 128 KiB segments and no periodic flushes. The other nodes keep their logs.
func (f *mergeFixture) truncateLeaderLog() {
	for range 12 {
		require.True(f, f.client.Write(f.tenant, "left", Write{PaddingBytes: 32 << 10}).IsServed())
	}
	f.leader.FlushEngine()
	f.Sleep(3 * time.Second)
}

// readFromLaggingNode heals the network, and adds the lagging node's value of the key "right" to the history.
func (f *mergeFixture) readFromLaggingNode() {
	f.HealNetwork()
	f.client.MustLead(f.tenant.ID, "right", f.lagging)
	require.True(f, f.client.Get(f.tenant, "right", Read{}).IsServed())
}
