package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// restoreAfterWrite has only witness and copied log a write, stops witness, and restores copied from an older image.
// The shard must then stay unavailable, because no running node has the write.
func (f *splitFixture) restoreAfterWrite(copied, witness *Node, image DiskImage) {
	f.client.MustPut(f.tenant, "right")
	f.Sleep(time.Second)
	witness.Kill()
	copied.RestoreDisk(image, true)
	for _, node := range f.Nodes {
		node.SetClockOffset(-f.config.CommonClockError)
	}
	f.client.ResetSession(0)
	copied.Start()
	f.Sleep(time.Second)
	f.HealNetwork()
	require.Equal(f, wire.Code_CODE_UNAVAILABLE, f.client.Get(f.tenant, "right", Read{}).Code)
	copied.CutPower(1)
	copied.Start()
	f.Sleep(10 * time.Second)
	require.Equal(f, wire.Code_CODE_UNAVAILABLE, f.client.Get(f.tenant, "right", Read{}).Code)
}

// clockStep is long enough that every stamp seems to be from after a restore, which leaves only the copy's own wait.
const clockStep = 20 * time.Second

func TestCopiedDiskWaitsForItsVotersWhenAllClocksStepBack(t *testing.T) {
	runScenario(t, Config{CommonClockError: clockStep}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		c.Sleep(time.Second)
		f.restoreAfterWrite(f.acknowledging, f.leader, f.acknowledging.CopyDisk())
	})
}

// Only the added node has witnessed the later state of the copied disk, whose log lists that node but whose engine does not.
func TestCopiedDiskWaitsForAVoterThatOnlyItsLogNames(t *testing.T) {
	for name, step := range map[string]time.Duration{"correct clocks": 0, "clocks step back": clockStep} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6, FlushInterval: time.Hour, CommonClockError: step}, func(c *Cluster) {
				f := newSplitFixture(c)
				copied, added := f.lagging, f.findSpare(f.acknowledging)
				c.HealNetwork()
				c.WaitUntilSettled()
				copied.FlushEngine()
				f.replaceReplica("right", added, f.acknowledging)
				f.client.MustLead(f.tenant.ID, "right", added)
				c.Sleep(time.Second)
				c.Partition(copied, added)
				c.Sleep(2 * time.Second)
				f.restoreAfterWrite(copied, added, copied.CopyDisk())
			})
		})
	}
}

func TestCopiedDiskWaitsForAVoterThatJoinedAfterTheCopy(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour}, func(c *Cluster) {
		f := newSplitFixture(c)
		copied, added := f.lagging, f.findSpare(f.acknowledging)
		c.Sleep(time.Second)
		image := copied.CopyDisk()
		f.replaceReplica("right", added, f.acknowledging)
		f.client.MustLead(f.tenant.ID, "right", added)
		c.Sleep(time.Second)
		c.HealNetwork()
		c.Partition(copied, added)
		c.Sleep(2 * time.Second)
		f.restoreAfterWrite(copied, added, image)
	})
}

// The lagging voter sends the restored node a snapshot, under the replica ID that has acknowledged the write.
func TestCopiedDiskDoesNotVoteInAShardThatItJoinedAfterTheCopy(t *testing.T) {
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
		f.restoreAfterWrite(copied, f.leader, image)
	})
}

func TestCopiedClusterServesAndSurvivesADeadLearner(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, Retention: 30 * time.Second}, func(c *Cluster) {
		f := newSplitFixture(c)
		c.HealNetwork()
		c.WaitUntilSettled()
		for _, node := range c.Nodes {
			node.MoveDisk()
			node.Start()
		}
		c.WaitUntilSettled()
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		dead := f.findSpare(f.acknowledging)
		dead.Kill()
		c.Sleep(10 * time.Second)
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, dead.id, f.acknowledging.id))
		c.Sleep(time.Second)
		require.Equal(c, wire.Code_CODE_OK, f.client.Write(f.tenant, "right", Write{}).Code)
	})
}
