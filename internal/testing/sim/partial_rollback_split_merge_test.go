package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRollbackOfOneDirectoryAcrossASplitOrMergeLosesNoWrite(t *testing.T) {
	changes := map[string]func(*splitFixture){
		"split": func(f *splitFixture) { f.client.MustSplit(f.tenant.ID, "r") },
		"merge": func(f *splitFixture) { f.client.MustMerge(f.tenant.ID, "left", "right") },
	}
	for name, change := range changes {
		for _, directory := range []string{"engine", "log"} {
			for _, isRebooted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s/%s/rebooted=%t", name, directory, isRebooted), func(t *testing.T) {
					runScenario(t, Config{FlushInterval: time.Hour, SegmentBytes: 1 << 20}, func(c *Cluster) {
						f := newSettledFixture(c)
						restored := f.acknowledging
						f.client.MustSplit(f.tenant.ID, "middle")
						c.Sleep(time.Second)
						restored.FlushEngine()
						image := restored.CopyDisk()
						f.client.MustPut(f.tenant, "right")
						change(f)
						f.client.MustPut(f.tenant, "rightmost")
						c.Sleep(time.Second)
						restored.RestoreDirectory(image, directory, isRebooted)
						c.Heal()
						c.Sleep(3 * time.Second)
						c.WaitUntilSettled()
						f.client.MustLead(f.tenant.ID, "right", restored)
						require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
					})
				})
			}
		}
	}
}

// The log has the acknowledged write, and only the lagging node can supply a snapshot.
func TestOlderEngineWithoutTheReplicaLosesNoWrite(t *testing.T) {
	for name, config := range map[string]Config{"whole log": {NodeCount: 9, FlushInterval: time.Hour}, "truncated log": makeTruncatingConfig(9)} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, config, func(c *Cluster) {
				f := newSettledFixture(c)
				restored := f.findSpare(f.acknowledging)
				require.Empty(c, restored.ListReplicas())
				image := restored.CopyDisk()
				f.replaceReplica("right", restored, f.acknowledging)
				c.Sleep(time.Second)
				c.Partition(f.lagging)
				f.client.MustPut(f.tenant, "right")
				c.Sleep(truncationDelay)
				f.leader.Kill()
				restored.RestoreDirectory(image, "engine", false)
				f.readWithoutLeader(restored)
			})
		})
	}
}

func TestOlderEngineWithoutTheSplitShardLosesNoWrite(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, FlushInterval: time.Hour}, func(c *Cluster) {
		f := newSettledFixture(c)
		restored := f.findSpare(f.acknowledging)
		image := restored.CopyDisk()
		f.replaceReplica("right", restored, f.acknowledging)
		c.Sleep(time.Second)
		c.Partition(f.lagging)
		f.client.MustSplit(f.tenant.ID, "middle")
		f.client.MustPut(f.tenant, "right")
		f.leader.Kill()
		restored.RestoreDirectory(image, "engine", false)
		f.readWithoutLeader(restored)
	})
}
