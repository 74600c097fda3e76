package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
)

func (f *splitFixture) getReplica(node *Node) store.ReplicaStatus {
	replica, _ := node.instance.components.Store.GetReplica(f.original.ID())
	return replica
}

// rollbackMethods each return a function that kills the node, and returns its disk to the time of the call.
var rollbackMethods = map[string]func(*Cluster, *Node) func(){
	"volume snapshot with a reboot": func(_ *Cluster, node *Node) func() {
		image := node.CopyDisk()
		return func() { node.RestoreDisk(image, true) }
	},
	"volume snapshot in the same boot": func(_ *Cluster, node *Node) func() {
		image := node.CopyDisk()
		return func() { node.RestoreDisk(image, false) }
	},
	"original after its copy ran elsewhere": func(c *Cluster, node *Node) func() {
		returnToOriginal := node.RunCopy()
		node.Start()
		c.Sleep(3 * time.Second)
		return returnToOriginal
	},
}

// requireUnavailableAfterRollback removes a write from one of its two replicas, and kills the other.
func (f *splitFixture) requireUnavailableAfterRollback(c *Cluster, rollBack func()) {
	f.waitForWrite("two nodes take a write")
	f.leader.Kill()
	rollBack()
	f.acknowledging.mayKeepID = true // The observer was killed before it stored what it saw.
	f.acknowledging.Start()
	c.HealNetwork()
	c.Sleep(10 * time.Second)
	f.requireUnavailable()
}

func TestRolledBackDiskWaitsForItsObserver(t *testing.T) {
	for name, method := range rollbackMethods {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				f := newSettledFixture(c)
				rollBack := method(c, f.acknowledging)
				c.Partition(f.lagging)
				f.requireUnavailableAfterRollback(c, rollBack)
			})
		})
	}
}

// The checkpoint exempts the lagging node, and not the observer.
func TestRolledBackDiskWithACheckpointWaitsForItsObserver(t *testing.T) {
	for name, method := range rollbackMethods {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
				f := newSplitFixture(c)
				c.Sleep(5 * time.Second)
				rollBack := method(c, f.acknowledging)
				f.requireUnavailableAfterRollback(c, rollBack)
			})
		})
	}
}

// The image says that the node has stopped working with the observer. The catalog has since recorded otherwise.
func TestRolledBackDiskCannotUseAWithdrawnCheckpoint(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSplitFixture(c)
		restored, observer := f.acknowledging, f.lagging
		c.Sleep(5 * time.Second)
		c.setConnected(restored, f.leader, false)
		image := restored.CopyDisk()
		c.HealNetwork()
		c.Partition(f.leader)
		f.waitForWrite("the other two nodes take a write")
		f.restoreAfterWrite(restored, observer, image)
	})
}

// The added voter never hears from the copy, and lacks its write.
func TestOriginalDiskCountsForNoVoterThatJoinedWhileItsCopyRan(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		copied, added := f.findSpare(f.acknowledging), f.findSpare(f.lagging)
		c.setConnected(copied, added, false)
		f.replaceReplica("right", copied, f.acknowledging)
		returnToOriginal := rollbackMethods["original after its copy ran elsewhere"](c, copied)
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		f.replaceReplica("right", added, f.lagging)
		c.Sleep(time.Second)
		c.Partition(added)
		f.client.MustPut(f.tenant, "right")
		f.leader.Kill()
		returnToOriginal()
		copied.Start()
		c.HealNetwork()
		c.setConnected(copied, f.lagging, false)
		c.Sleep(10 * time.Second)
		f.requireUnavailable()
	})
}

func TestRestartedProcessServesWhileAnotherNodeIsDown(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		restartAfterPowerLoss(c)
		c.WaitUntilSettled()
		f.lagging.Kill()
		for step := range 12 {
			node := []*Node{f.leader, f.acknowledging}[step%2]
			node.Kill()
			node.Start()
			c.Sleep(time.Duration(step) * 2 * c.config.SyncLatency) // The second kill interrupts each part of a start in turn.
			node.Kill()
			node.Start()
			f.client.MustPut(f.tenant, "right")
		}
	})
}

func TestAllNodesServeSoonAfterAPowerLoss(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, ShardCount: 4}, func(c *Cluster) {
		f := newSettledFixture(c)
		for _, node := range c.Nodes {
			node.CutPower(1)
			node.Start()
		}
		startedAt := c.now
		f.Locate(f.tenant.ID, "right")
		require.Less(c, c.now-startedAt, 1200*time.Millisecond)
	})
}

func TestRebootedNodeServesWhileAZoneHasBeenDown(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, RepairDelay: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		rebooted := f.findSpare(f.acknowledging)
		require.Empty(c, rebooted.ListReplicas())
		f.replaceReplica("right", rebooted, f.acknowledging)
		for _, node := range c.Nodes {
			if (node.index-f.lagging.index)%c.config.ZoneCount == 0 {
				node.CutPower(1)
			}
		}
		c.Sleep(6 * time.Second)
		for _, delay := range []time.Duration{0, 30 * time.Millisecond, 200 * time.Millisecond} {
			f.client.MustPut(f.tenant, "right")
			for range 2 {
				rebooted.CutPower(1)
				rebooted.Start()
				c.Sleep(delay)
			}
		}
		f.client.MustPut(f.tenant, "right")
		// The excluded node returns just as the third one fails, so it cannot confirm its own disk.
		f.leader.Kill()
		f.lagging.Start()
		c.Sleep(3 * time.Second)
		require.Equal(c, []keyspace.NodeID{f.leader.id}, f.getReplica(f.lagging).AwaitedNodes)
	})
}

func TestExcludedNodeServesAgainWithoutTheThirdVoter(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.Sleep(5 * time.Second)
		f.leader.Kill()
		c.HealNetwork()
		f.waitForWrite("two of three voters take a write")
	})
}

func TestPowerLossWithAMissingNodeWaitsUntilItIsDeclaredLost(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		missing := f.lagging
		missing.WipeDisk()
		for _, node := range listOthers(c, missing) {
			node.CutPower(1)
			node.Start()
		}
		f.requireUnavailable()
		require.Equal(c, []keyspace.NodeID{missing.id}, f.getReplica(f.leader).AwaitedNodes)
		f.leader.instance.core.Membership().AddLostNodes([]uint64{uint64(missing.id)})
		f.waitForWrite("two of three voters take a write")
	})
}

// A learner has counted in no quorum, so its node's reboot must not make a repair wait for the dead voter.
func TestRebootedSpareReplacesADeadVoter(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		spare := f.findSpare(f.acknowledging)
		spare.CutPower(1)
		spare.Start()
		f.acknowledging.Kill()
		f.replaceReplica("right", spare, f.acknowledging)
		f.leader.Kill()
		f.waitForWrite("two of three voters take a write")
	})
}

func TestRebootedNodeThatSkippedALaterSplitVotesInTheRightHalf(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSettledFixture(c)
		restartAfterPowerLoss(c)
		c.WaitUntilSettled()
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		f.client.MustSplit(f.tenant.ID, "middle")
		f.skipSplit()
		require.False(c, slices.ContainsFunc(f.lagging.ListReplicas(), func(replica store.ReplicaStatus) bool { return replica.IsRecovering }))
		f.leader.Kill()
		f.lagging.DropsSnapshot = nil
		f.waitForWrite("two of three voters take a write")
	})
}
