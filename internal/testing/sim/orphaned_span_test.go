package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// missSplit splits the shard at "middle" while the lagging node, which has the key "right", is cut off.
func missSplit(c *Cluster) *splitFixture {
	f := newSettledFixture(c)
	c.Sleep(time.Second)
	c.Partition(f.lagging)
	f.client.MustSplit(f.tenant.ID, "middle")
	return f
}

func (f *splitFixture) countOrphanedSpans() int {
	return len(f.lagging.instance.components.Store.ListOrphanedSpans())
}

// The left half keeps its majority, and makes the lagging node give up its replica. The right half loses all others.
func TestRebuildUsesTheKeysOfAMissedSplit(t *testing.T) {
	for name, moveLeftHalf := range map[string]func(*splitFixture){
		"snapshot": func(f *splitFixture) { f.replaceReplica("left", f.findSpare(f.acknowledging), f.acknowledging) },
		"removal": func(f *splitFixture) {
			f.replaceReplica("left", f.findSpare(f.lagging), f.lagging)
			f.replaceReplica("left", f.findSpare(f.acknowledging), f.acknowledging)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, rebuildConfig, func(c *Cluster) {
				f := missSplit(c)
				moveLeftHalf(f)
				c.Sleep(time.Second)
				f.leader.Kill()
				f.acknowledging.Kill()
				c.HealNetwork()
				c.WaitUntil("the lagging node has no replica of the right half", func() bool { return f.findDescriptor(f.lagging, "right") == nil })
				c.Sleep(5 * time.Second)
				f.lagging.CutPower(1)
				f.lagging.Start()
				f.killAndRebuild(f.leader, f.acknowledging)
				require.NotZero(c, f.client.Get(f.tenant, "right", Read{}).Version, "the keys of the missed split are lost")
				require.Zero(c, f.countOrphanedSpans())
			})
		})
	}
}

func TestOrphanedSpanIsDeletedOnceAnotherShardServesItsKeys(t *testing.T) {
	config := makeTruncatingConfig(9)
	config.RepairDelay = time.Hour
	runScenario(t, config, func(c *Cluster) {
		f := missSplit(c)
		f.replaceReplica("right", f.findSpare(f.lagging), f.lagging)
		c.Sleep(truncationDelay)
		c.HealNetwork()
		f.waitForStep("the lagging node keeps the right half's keys", func() bool { return f.countOrphanedSpans() > 0 })
		c.WaitUntil("it deletes them", func() bool { return f.countOrphanedSpans() == 0 })
	})
}
