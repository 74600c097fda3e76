package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/lease"
)

// A leader applies what its followers have synced. Its flushed engine then holds entries that its log loses.
func TestLeaderWhoseEngineIsAheadOfItsLogLosesNothing(t *testing.T) {
	changes := map[string]func(*splitFixture){
		"put":         func(*splitFixture) {},
		"split":       func(f *splitFixture) { f.NewClient().MustSplit(f.tenant.ID, "r") },
		"merge":       func(f *splitFixture) { f.NewClient().MustMerge(f.tenant.ID, "left", "right") },
		"replacement": func(f *splitFixture) { f.replaceReplica("right", f.findSpare(f.lagging), f.lagging) },
	}
	for name, change := range changes {
		for _, delay := range []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond} {
			t.Run(name+"/"+delay.String(), func(t *testing.T) {
				runScenario(t, Config{NodeCount: 6, MinLease: lease.MinLease}, func(c *Cluster) {
					f := newSettledFixture(c)
					f.client.MustSplit(f.tenant.ID, "middle")
					f.client.MustLead(f.tenant.ID, "left", f.leader)
					f.client.MustLead(f.tenant.ID, "right", f.leader)
					c.Sleep(time.Second)
					image := f.acknowledging.CopyDisk()
					f.leader.StallDisk(time.Hour)
					f.client.MustPut(f.tenant, "right")
					require.True(c, f.getReplica(f.leader).IsServing, "the put waited for the leader's disk")
					isChanged := false
					c.Go(func() {
						change(f)
						isChanged = true
					})
					c.Sleep(delay)
					f.leader.FlushEngine()
					f.leader.CutPower(1)
					f.lagging.CutPower(1)
					f.acknowledging.RestoreDisk(image, true)
					f.acknowledging.mayKeepID = true // Its witnesses may not have stored what they saw.
					c.Heal()
					c.WaitUntil("the change is complete", func() bool { return isChanged })
					f.client.MustLead(f.tenant.ID, "right", f.leader)
					require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
				})
			})
		}
	}
}
