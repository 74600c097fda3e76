package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// addLearner starts to replace the acknowledging voter by added.
func (f *splitFixture) addLearner(added *Node) {
	descriptor, _ := f.Locate(f.tenant.ID, "right")
	require.NoError(f, f.client.ChangeReplicas(descriptor, added.id, f.acknowledging.id))
}

func TestCopiedClusterServesAndSurvivesADeadLearner(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, Retention: 30 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		for _, node := range c.Nodes {
			node.MoveDisk()
			node.Start()
		}
		c.WaitUntilSettled()
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		dead := f.findSpare(f.acknowledging)
		dead.Kill()
		c.Sleep(10 * time.Second)
		f.addLearner(dead)
		c.Sleep(time.Second)
		require.Equal(c, wire.Code_CODE_OK, f.client.Write(f.tenant, "right", Write{}).Code)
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
		c.setConnected(moved, f.lagging, true)
		c.Sleep(10 * time.Second)
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		f.leader.Kill()
		c.HealNetwork()
		f.waitForWrite("two of three voters take a write")
	})
}

// The followers are bound to the moved leader when they apply a member that never answers it.
func TestMovedLeaderSurvivesAddingADeadLearner(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		dead := f.findSpare(f.acknowledging)
		dead.Kill()
		f.leader.MoveDisk()
		f.leader.Start()
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		f.addLearner(dead)
		c.Sleep(time.Second)
		f.waitForWrite("three live voters take a write")
	})
}

func TestMovedClusterServesWithALearnerThatWasAlreadyDead(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		dead := f.findSpare(f.acknowledging)
		require.Empty(c, dead.ListReplicas())
		dead.Kill()
		f.addLearner(dead)
		c.Sleep(300 * time.Millisecond)
		for _, node := range listOthers(c, dead) {
			node.MoveDisk()
			node.Start()
		}
		f.waitForWrite("three live voters take a write")
	})
}

// The removal is proposed while the voters recover, and the dead learner never answers them.
func TestMovedClusterSurvivesRemovingADeadLearner(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.WaitUntilSettled()
		dead := f.findSpare(f.acknowledging)
		dead.Kill()
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, dead.id, f.acknowledging.id))
		c.Sleep(time.Second)
		descriptor, _ = c.Locate(f.tenant.ID, "right")
		for _, node := range listOthers(c, dead) {
			node.MoveDisk()
			node.Start()
		}
		_ = f.client.ChangeReplicas(descriptor, 0, dead.id)
		c.WaitUntil("three live voters take a write", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
	})
}

// A voter is replaced and stopped while the moved node is down. The moved replica still lists it.
func TestMovedDiskRejoinsAfterAVoterWasRetired(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		moved, retired := f.lagging, f.acknowledging
		moved.MoveDisk()
		c.HealNetwork()
		f.replaceReplica("right", f.findSpare(retired), retired)
		retired.Kill()
		moved.Start()
		c.Sleep(30 * time.Second)
		f.client.MustPut(f.tenant, "right")
		f.leader.Kill()
		c.WaitUntil("two of three voters take a write", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
	})
}

// The last leader remembers only the first of two restores, and logs it in place of the second.
func TestLeaderDoesNotLogAnOutdatedRestore(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		moved, spare := f.lagging, f.findSpare(f.acknowledging)
		moveDisk := func() {
			moved.FlushEngine()
			moved.MoveDisk()
			moved.Start()
			c.Sleep(time.Second)
		}
		moveDisk()
		f.replaceReplica("right", spare, f.acknowledging)
		c.WaitUntilSettled()
		f.replaceReplica("right", f.acknowledging, spare)
		c.WaitUntilSettled()
		moveDisk()
		moved.Kill()
		f.replaceReplica("right", spare, f.acknowledging)
		f.client.MustLead(f.tenant.ID, "right", spare)
		c.Sleep(time.Second)
		spare.Kill()
		moved.Start()
		c.WaitUntil("two of three voters take a write", func() bool { return f.client.Write(f.tenant, "right", Write{}).IsServed() })
	})
}
