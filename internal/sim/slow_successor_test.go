package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// setSyncDelays applies delay to the disks of all nodes.
func setSyncDelays(c *Cluster, delay time.Duration) {
	for _, node := range c.Nodes {
		node.SyncDelay = delay
	}
	c.Sleep(3 * time.Second)
}

func TestMergeEndsWhenItsLeaderHangsBesideSlowDisks(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newMergeFixture(c)
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		setSyncDelays(c, 350*time.Millisecond)
		f.leader.StallDisk(time.Hour)
		f.leader.BlocksEngineCalls = func() bool { return c.now < f.leader.stalledUntil }
		require.NoError(c, f.client.Merge(f.left, f.right))
		c.Sleep(2 * time.Second)
		require.True(c, isWritableWithin(f.client, f.tenant, "right", 15*time.Second), "the right shard stays frozen")
		f.leader.StallDisk(0)
		setSyncDelays(c, 0)
	})
}

func TestLeaderIsReplacedBesideSlowDisks(t *testing.T) {
	for name, stallDuration := range map[string]time.Duration{"its disk is slow": 0, "its disk hangs": time.Hour} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
				f := newSettledFixture(c)
				added := f.findSpare(f.leader)
				setSyncDelays(c, 350*time.Millisecond)
				f.leader.StallDisk(stallDuration)
				descriptor, _ := c.Locate(f.tenant.ID, "right")
				require.NoError(c, f.client.ChangeReplicas(descriptor, added.id, f.leader.id))
				require.True(c, isTrueWithin(c, 40*time.Second, func() bool {
					return f.findDescriptor(f.acknowledging, "right").FindByNode(f.leader.id) == nil
				}), "the leader has not handed over")
				f.client.MustPut(f.tenant, "right")
				f.leader.StallDisk(0)
				setSyncDelays(c, 0)
			})
		})
	}
}

func TestLeaderIsDecommissionedBesideSlowDisks(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		setSyncDelays(c, 350*time.Millisecond)
		f.leader.isDecommissioned = true
		_, err := f.client.session.SetNodeMode(t.Context(), f.leader.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		require.True(c, isTrueWithin(c, time.Minute, func() bool {
			f.client.Write(f.tenant, "right", Write{}) // An idle disk does not count as slow.
			return f.findDescriptor(f.acknowledging, "right").FindByNode(f.leader.id) == nil
		}), "the replacement waits for a transfer of the leadership")
		c.WaitUntil("the decommissioned node exits", func() bool { return !f.leader.IsOpen() })
		setSyncDelays(c, 0)
		f.leader.WipeDisk()
	})
}
