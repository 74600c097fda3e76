package sim

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// joinShardAfterCopy copies the disk of a spare node, makes that node a voter, and partitions it with the leader, its only observer.
func (f *splitFixture) joinShardAfterCopy() (copied *Node, image DiskImage) {
	copied = f.findSpare(f.acknowledging)
	require.Empty(f, copied.ListReplicas())
	f.Partition(copied)
	f.setConnected(copied, f.leader, true)
	f.Sleep(time.Second)
	image = copied.CopyDisk()
	f.replaceReplica("right", copied, f.acknowledging)
	f.Sleep(time.Second)
	f.HealNetwork()
	f.Partition(copied, f.leader)
	return copied, image
}

// partitionWithNewLeader replaces the acknowledging voter by added, makes added the leader, and partitions it with copied.
func (f *splitFixture) partitionWithNewLeader(copied, added *Node) {
	f.replaceReplica("right", added, f.acknowledging)
	f.client.MustLead(f.tenant.ID, "right", added)
	f.setConnected(copied, added, true) // A node that has excluded the other needs the catalog to readmit it (R4).
	f.Sleep(time.Second)
	f.HealNetwork()
	f.Partition(copied, added)
	f.Sleep(2 * time.Second)
}

// rollBackWrite has only observer and copied log a write, stops observer, and restores copied from an older image.
func (f *splitFixture) rollBackWrite(copied, observer *Node, image DiskImage) {
	f.client.MustPut(f.tenant, "right")
	f.Sleep(time.Second)
	observer.Kill()
	copied.RestoreDisk(image, true)
}

func (f *splitFixture) requireUnavailable() {
	require.Equal(f, wire.Code_CODE_UNAVAILABLE, f.client.Get(f.tenant, "right", Read{}).Code)
}

// restoreAfterWrite is rollBackWrite, and starts copied twice. The shard must stay unavailable, because no running node has the write.
func (f *splitFixture) restoreAfterWrite(copied, observer *Node, image DiskImage) {
	f.rollBackWrite(copied, observer, image)
	for _, node := range f.Nodes {
		node.SetClockOffset(-f.config.CommonClockError)
	}
	f.client.ResetSession(0)
	copied.Start()
	f.Sleep(time.Second)
	f.HealNetwork()
	if f.config.CommonClockError > 0 { // Until the holdover ends, the refusal may be for the clocks.
		require.Contains(f, []wire.Code{wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_CLOCK_SKEW}, f.client.Get(f.tenant, "right", Read{}).Code)
		f.Sleep(70 * time.Second)
	}
	f.requireUnavailable()
	copied.CutPower(1)
	copied.Start()
	f.Sleep(10 * time.Second)
	f.requireUnavailable()
}

// copyBeforeUnobservedWrite returns an image of the leader's disk that lacks an acknowledged write.
// The link to follower is cut before the stall ends, so no frame announces a later sync.
func (f *splitFixture) copyBeforeUnobservedWrite(copied, follower *Node) DiskImage {
	copied.StallDisk(250 * time.Millisecond)
	f.Sleep(150 * time.Millisecond)
	image := copied.CopyDisk()
	f.Go(func() {
		f.Sleep(90 * time.Millisecond)
		f.GetLink(copied, follower).IsCut = true
	})
	f.client.MustPut(f.tenant, "right")
	return image
}

func (f *splitFixture) getTerm(node *Node) uint64 {
	replica, _ := node.instance.components.Store.GetReplica(f.original.ID())
	return replica.Route.Term
}
