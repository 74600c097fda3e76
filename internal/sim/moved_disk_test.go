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

// The followers are bound to the moved leader when they apply a member that never vouches for it.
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
