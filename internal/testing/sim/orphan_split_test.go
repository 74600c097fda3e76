package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// A cut-off leader logs a split that never commits. The same request, with the same new shard ID, commits under the next leader.
// Only the left half later loses its majority. Its rebuild must not damage the right half, which the plan does not list.
func TestRebuildOfALeftHalfLeavesTheHealthyRightHalfIntact(t *testing.T) {
	for _, logsSplit := range []bool{true, false} {
		t.Run(fmt.Sprint("old leader logs the split ", logsSplit), func(t *testing.T) {
			runScenario(t, rebuildConfig, func(c *Cluster) {
				f := newSettledFixture(c)
				c.Sleep(time.Second)
				stale := f.leader
				f.client.MustLead(f.tenant.ID, "right", stale)
				f.client.MustPut(f.tenant, "right")
				split := func(client *Client) error {
					return client.changeShard(f.original, keyspace.MakeKey(f.tenant.ID, []byte("middle")), &wire.Request{Operation: wire.Operation_OPERATION_SPLIT, OtherShardId: 777777})
				}
				for _, other := range listOthers(c, stale) {
					c.setConnected(stale, other, false)
					// This keeps the right half on its first three nodes.
					other.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ShardId == 777777 }
				}
				if first := f.client.clone(); logsSplit {
					c.Go(func() { _ = split(first) })
				}
				c.Sleep(100 * time.Millisecond)
				c.Partition(stale)
				put := f.client.MustPut(f.tenant, "right")
				c.WaitUntil("the split commits", func() bool { _ = split(f.client); return f.findDescriptor(f.lagging, "right").GetShardId() == 777777 })
				first, second := f.findSpare(f.lagging), f.findSpare(f.acknowledging)
				f.replaceReplica("left", first, f.lagging)
				f.replaceReplica("left", second, f.acknowledging)
				right, _ := c.Locate(f.tenant.ID, "right")
				// The pending snapshot would hide the damage. Here it has not arrived when the right half changes its leader.
				stale.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ShardId == 777777 }
				require.Empty(c, listRebuilt(f.killAndRebuild(first, second), right.Span()), "the right half has a majority")
				f.client.MustLead(f.tenant.ID, "right", f.acknowledging)
				f.client.MustLead(f.tenant.ID, "right", f.lagging)
				c.Sleep(500 * time.Millisecond)
				stale.DropsSnapshot = nil
				c.WaitUntil("the old leader leads the right half, or has left it", func() bool {
					current, leader := c.Locate(f.tenant.ID, "right")
					_ = f.client.TransferLeader(current, stale.id)
					return leader == stale || current.FindByNode(stale.id) == nil
				})
				require.Equal(c, uint64(put.Timestamp), f.sendUnrecorded(wire.Operation_OPERATION_GET, "right", 0, 0).VersionTimestamp, "an acknowledged write of a shard that was not rebuilt")
			})
		})
	}
}
