package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// Only the copy's clock is wrong, and only in its first run, in which it reaches no peer.
func TestCopiedDiskThatFirstRanWithASlowClockDoesNotVote(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.WaitUntilSettled()
		copied := f.findSpare(f.acknowledging)
		require.Empty(c, copied.ListReplicas())
		c.Partition(copied)
		c.GetLink(copied, f.leader).heal()
		c.GetLink(f.leader, copied).heal()
		c.Sleep(time.Second)
		image := copied.CopyDisk()
		f.replaceReplica("right", copied, f.acknowledging)
		c.Sleep(time.Second)
		c.HealNetwork()
		c.Partition(copied, f.leader)
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		f.leader.Kill()
		copied.RestoreDisk(image, true)
		copied.SetClockOffset(-time.Hour)
		copied.Start()
		c.Sleep(time.Second)
		copied.Kill()
		copied.SetClockOffset(0)
		copied.Start()
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, f.client.Get(f.tenant, "right", Read{}).Code)
	})
}

// The lagging replica still lists a former member, which never exchanges a heartbeat with the moved node.
func TestLaggingReplicaFollowsAMovedLeader(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		moved := f.findSpare(f.acknowledging)
		f.replaceReplica("right", moved, f.acknowledging)
		c.Sleep(2 * time.Second)
		moved.MoveDisk()
		moved.Start()
		c.GetLink(moved, f.lagging).heal()
		c.GetLink(f.lagging, moved).heal()
		c.Sleep(10 * time.Second)
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		f.leader.Kill()
		c.HealNetwork()
		c.WaitUntil("two of three voters take a write", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
	})
}

// The followers are bound to the moved leader when they apply a member that never vouches for it.
func TestMovedLeaderSurvivesAddingADeadLearner(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.WaitUntilSettled()
		dead := f.findSpare(f.acknowledging)
		dead.Kill()
		f.leader.MoveDisk()
		f.leader.Start()
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, dead.id, f.acknowledging.id))
		c.Sleep(time.Second)
		c.WaitUntil("three live voters take a write", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
	})
}

func TestMovedClusterServesWithALearnerThatWasAlreadyDead(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.WaitUntilSettled()
		dead := f.findSpare(f.acknowledging)
		require.Empty(c, dead.ListReplicas())
		dead.Kill()
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, dead.id, f.acknowledging.id))
		c.Sleep(300 * time.Millisecond)
		for _, node := range listOthers(c, dead) {
			node.MoveDisk()
			node.Start()
		}
		c.WaitUntil("three live voters take a write", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
	})
}

// Every clock is correct from before the copy is taken, but an earlier common step has left the stamps ahead.
func TestCopiedDiskWaitsAfterAllClocksWereAhead(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour, CommonClockError: 40 * time.Second}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		for _, offset := range []time.Duration{c.config.CommonClockError, 0} {
			for _, node := range c.Nodes {
				node.SetClockOffset(offset)
			}
			c.WaitUntil("a put succeeds", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
			c.Sleep(time.Second)
		}
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		copied, added := f.lagging, f.findSpare(f.acknowledging)
		c.Partition(copied)
		c.Sleep(time.Second)
		image := copied.CopyDisk()
		f.replaceReplica("right", added, f.acknowledging)
		f.client.MustLead(f.tenant.ID, "right", added)
		c.Sleep(time.Second)
		c.HealNetwork()
		c.Partition(copied, added)
		c.Sleep(2 * time.Second)
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		added.Kill()
		copied.RestoreDisk(image, true)
		copied.Start()
		c.HealNetwork()
		c.Sleep(3 * time.Second)
		f.client.ResetSession(0)
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, f.client.Get(f.tenant, "right", Read{}).Code)
	})
}
