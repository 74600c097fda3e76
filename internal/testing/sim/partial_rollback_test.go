package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// readWithoutLeader lets the restored node and the lagging one form a majority. The history's checks verify the read.
func (f *splitFixture) readWithoutLeader(restored *Node) {
	restored.Start()
	f.HealNetwork()
	f.Sleep(10 * time.Second)
	f.client.Get(f.tenant, "right", Read{})
}

func TestRollbackOfOneDirectoryLosesNoWrite(t *testing.T) {
	for name, test := range map[string]struct {
		directory string
		config    Config
	}{
		"log":                   {"log", Config{FlushInterval: time.Hour}},
		"log behind its engine": {"log", makeTruncatingConfig(3)},
		"engine":                {"engine", Config{}},
		"engine behind its log": {"engine", makeTruncatingConfig(3)},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, test.config, func(c *Cluster) {
				f := newSplitFixture(c)
				restored := f.acknowledging
				c.Sleep(time.Second)
				image := restored.CopyDisk()
				f.client.MustPut(f.tenant, "right")
				if test.config.SegmentBytes != 0 {
					c.Sleep(truncationDelay)
				}
				f.leader.Kill()
				restored.RestoreDirectory(image, test.directory, false)
				f.readWithoutLeader(restored)
			})
		})
	}
}

// The log is current, but no longer has the entries of the replica that the older engine still holds.
func TestOlderEngineDoesNotReviveADestroyedReplica(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		restored, added := f.acknowledging, f.findSpare(f.acknowledging)
		restored.FlushEngine()
		image := restored.CopyDisk()
		c.Partition(f.lagging)
		f.replaceReplica("right", added, restored)
		f.client.MustPut(f.tenant, "right")
		restored.instance.components.Store.ObserveDescriptor(f.findDescriptor(f.leader, "right"))
		c.Sleep(300 * time.Millisecond)
		require.Nil(c, f.findDescriptor(restored, "right"))
		// Every other node could report the removal.
		for _, node := range listOthers(c, f.lagging) {
			node.Kill()
		}
		restored.RestoreDirectory(image, "engine", false)
		f.readWithoutLeader(restored)
	})
}

// The first machine's boot memory names a sync that the older disk includes.
func TestDiskThatWasRolledBackOnAnotherMachineIsUnconfirmed(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		restored := f.acknowledging
		restored.Kill()
		firstMemory := restored.memory
		restored.MoveDisk()
		restored.Start()
		c.WaitUntilSettled()
		c.Partition(f.lagging)
		c.Sleep(time.Second)
		f.rollBackWrite(restored, f.leader, restored.CopyDisk())
		restored.memory = firstMemory
		f.readWithoutLeader(restored)
	})
}
