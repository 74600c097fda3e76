package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestRebootedNodeNamesAPeerWhoseDiskIsStalled(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.lagging.StallDisk(time.Hour)
		c.Sleep(5 * time.Second)
		f.acknowledging.CutPower(1)
		f.acknowledging.Start()
		c.Sleep(10 * time.Second)
		require.False(c, f.client.Write(f.tenant, "right", Write{}).IsServed())
		require.Equal(c, []keyspace.NodeID{f.lagging.id}, f.getReplica(f.acknowledging).AwaitedNodes)
	})
}

// The history check fails if the revived replica and the lagging one answer the final reads.
func TestOlderEngineAfterARebootDoesNotReviveADestroyedReplica(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour, RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		f.client.MustSplit(f.tenant.ID, "middle")
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		c.Sleep(time.Second)
		restored, added := f.acknowledging, f.findSpare(f.acknowledging)
		restored.FlushEngine()
		image := restored.CopyDisk()
		c.Partition(f.leader, added)
		c.setConnected(restored, f.leader, true)
		c.setConnected(restored, added, true)
		f.replaceReplica("right", added, restored)
		f.client.MustPut(f.tenant, "right")
		restored.instance.components.Store.ObserveDescriptor(f.findDescriptor(f.leader, "right"))
		c.Sleep(300 * time.Millisecond)
		require.Nil(c, f.findDescriptor(restored, "right"))
		c.HealNetwork()
		c.Partition(f.leader, added)
		c.Sleep(6 * time.Second)
		restored.CutPower(1)
		restored.RestoreDirectory(image, "engine", true)
		restored.Start()
		c.Sleep(8 * time.Second)
		for _, node := range []*Node{restored, f.lagging} {
			c.NewClient().GetFromNode(node, f.tenant, "right", Read{})
		}
	})
}
