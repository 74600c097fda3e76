package sim

import (
	"bytes"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// makeTruncatingConfig returns a cluster whose nodes truncate their logs within truncationDelay.
func makeTruncatingConfig(nodeCount int) Config {
	return Config{NodeCount: nodeCount, SegmentBytes: 16 << 10, FlushInterval: 200 * time.Millisecond, NetworkLatency: 10 * time.Millisecond}
}

// splitFixture is a shard that starts at the key "first", with an acknowledged write of the key "right", and its nodes by role.
type splitFixture struct {
	*Cluster
	client *Client
	tenant kvclient.TenantInfo
	// original is the descriptor before any split.
	original *wire.Descriptor
	// leader and acknowledging log the splits. lagging is partitioned from the start.
	leader, acknowledging, lagging *Node
}

func newSplitFixture(c *Cluster) *splitFixture {
	f := &splitFixture{Cluster: c, client: c.NewClient()}
	f.tenant = f.client.MustCreateTenant("a")
	f.client.MustSplit(f.tenant.ID, "first")
	c.WaitUntilSettled()
	f.original, f.leader = c.Locate(f.tenant.ID, "right")
	followers := c.listFollowers(f.original, f.leader)
	f.lagging, f.acknowledging = followers[0], followers[1]
	c.Partition(f.lagging)
	f.client.MustPut(f.tenant, "right")
	return f
}

// newSettledFixture is newSplitFixture, after the lagging node has caught up.
func newSettledFixture(c *Cluster) *splitFixture {
	f := newSplitFixture(c)
	c.HealNetwork()
	c.WaitUntilSettled()
	return f
}

func (c *Cluster) setConnected(first, second *Node, isConnected bool) {
	c.GetLink(first, second).IsCut, c.GetLink(second, first).IsCut = !isConnected, !isConnected
}

func (f *splitFixture) waitForWrite(description string) {
	f.WaitUntil(description, func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
}

// findDescriptor returns the descriptor of node's replica that holds key, or nil.
func (f *splitFixture) findDescriptor(node *Node, key string) *wire.Descriptor {
	for _, replica := range node.ListReplicas() {
		if replica.Route.Shard.Span().Contains(f.tenant.ID, []byte(key)) {
			return replica.Route.Shard
		}
	}
	return nil
}

// waitForStep is WaitUntil with a resolution below the network latency.
func (f *splitFixture) waitForStep(description string, condition func() bool) {
	for deadline := f.now + progressTimeout; !condition(); f.Sleep(200 * time.Microsecond) {
		require.Less(f, f.now, deadline, "expected that %s", description)
	}
}

// replaceReplica returns once the shard that holds key has no replica on removed.
func (f *splitFixture) replaceReplica(key string, added, removed *Node) {
	f.client.MustChange(f.tenant.ID, key, func(current *wire.Descriptor) bool { return current.FindByNode(removed.id) == nil },
		func(current *wire.Descriptor) error { return f.client.ChangeReplicas(current, added.id, removed.id) })
}

// splitWithoutCommitNotice splits at key, and cuts the acknowledging node's power before it learns of the commit.
// It returns false if the shard refused to split.
func (f *splitFixture) splitWithoutCommitNotice(key string) bool {
	f.client.MustLead(f.tenant.ID, key, f.leader)
	descriptor, _ := f.Locate(f.tenant.ID, key)
	var err error
	f.Go(func() { err = f.NewClient().Split(descriptor, keyspace.MakeKey(f.tenant.ID, []byte(key))) })
	f.waitForStep("the leader applies or refuses the split", func() bool { return err != nil || f.findDescriptor(f.leader, key).GetShardId() != descriptor.ShardId })
	f.acknowledging.CutPower(1)
	return err == nil
}

// skipSplit heals the network once the lagging node needs snapshots, and waits until it has installed that of the left half.
// It receives no snapshot of the shard that starts at "middle".
func (f *splitFixture) skipSplit() {
	f.Sleep(truncationDelay)
	f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool {
		return bytes.Equal(descriptor.StartKey, keyspace.MakeKey(f.tenant.ID, []byte("middle")))
	}
	f.HealNetwork()
	f.WaitUntil("the lagging node skips the split", func() bool { return f.findDescriptor(f.lagging, "middle") == nil })
}

// leadWithoutRightHalf makes the lagging node the leader of the left half, after the right half has left that node.
func (f *splitFixture) leadWithoutRightHalf() {
	f.client.MustSplit(f.tenant.ID, "middle")
	f.replaceReplica("right", f.findSpare(f.lagging), f.lagging)
	f.skipSplit()
	f.client.MustLead(f.tenant.ID, "left", f.lagging)
}

// findSpare returns the other node of member's zone, in a cluster with two nodes in each.
func (f *splitFixture) findSpare(member *Node) *Node {
	return f.Nodes[(member.index+f.config.ZoneCount)%len(f.Nodes)]
}

// loseLeaderDisk wipes the leader, and heals the cluster once the other nodes have had time to act on that.
func (f *splitFixture) loseLeaderDisk() {
	f.leader.WipeDisk()
	f.HealNetwork()
	f.Sleep(3 * time.Second)
	f.Heal()
	f.WaitUntil("the right half serves a read", func() bool { return f.client.Get(f.tenant, "right", Read{}).IsServed() })
}
