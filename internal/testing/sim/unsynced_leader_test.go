package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// A leader applies what its followers have synced. Its flushed engine then holds entries that its log loses.
func TestLeaderWhoseEngineIsAheadOfItsLogLosesNothing(t *testing.T) {
	changes := map[string]func(*splitFixture){
		"put":         func(*splitFixture) {},
		"split":       func(f *splitFixture) { f.NewClient().MustSplit(f.tenant.ID, "r") },
		"merge":       (*splitFixture).mergeDespiteRepair,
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
					f.acknowledging.mayKeepID = true // Its observers may not have stored what they saw.
					c.Heal()
					c.WaitUntil("the change is complete", func() bool { return isChanged })
					f.client.MustLead(f.tenant.ID, "right", f.leader)
					require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
				})
			})
		}
	}
}

// mergeDespiteRepair is MustMerge for halves that a repair may have put on different nodes. The right one follows the left one.
func (f *splitFixture) mergeDespiteRepair() {
	client := f.NewClient()
	findExtra := func(shard, other *wire.Descriptor) int {
		return slices.IndexFunc(shard.Replicas, func(member *wire.Replica) bool { return other.FindByNode(member.Node()) == nil })
	}
	isMerged := func(left *wire.Descriptor) bool { return left.Span().Contains(f.tenant.ID, []byte("right")) }
	client.MustChange(f.tenant.ID, "left", isMerged, func(left *wire.Descriptor) error {
		right, _ := f.Locate(f.tenant.ID, "right")
		added, removed := findExtra(left, right), findExtra(right, left)
		if added < 0 || removed < 0 {
			return client.Merge(left, right)
		}
		return client.ChangeReplicas(right, left.Replicas[added].Node(), right.Replicas[removed].Node())
	})
}
