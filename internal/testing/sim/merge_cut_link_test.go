package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
)

// mergeWithCutLeaders cuts the link between the two leaders just before the seal, or while it is in transit.
func (f *mergeFixture) mergeWithCutLeaders(deliversSeal bool) {
	f.client.MustLead(f.tenant.ID, "right", f.lagging)
	f.client.MustLead(keyspace.CatalogTenant, "", f.acknowledging)
	// The seal waits for the right leader's own flush.
	f.lagging.BlocksEngineCalls = func() bool { return !deliversSeal && !f.GetLink(f.leader, f.lagging).IsCut }
	require.NoError(f, f.client.Merge(f.left, f.right))
	if deliversSeal {
		f.waitForStep("the right leader seals its shard", func() bool { return f.hasSealed(f.lagging) })
	} else {
		f.Sleep(500 * time.Millisecond)
	}
	f.GetLink(f.leader, f.lagging).IsCut, f.GetLink(f.lagging, f.leader).IsCut = true, true
	f.WaitUntil("the right shard is sealed", func() bool { return f.hasSealed(f.lagging) })
	f.lagging.BlocksEngineCalls = nil
}

func TestMergeCompletesWhenItsLeadersAreCutFromEachOther(t *testing.T) {
	for name, deliversSeal := range map[string]bool{"the left leader misses the seal": false, "the right leader misses the absorption": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				f := newMergeFixture(c)
				f.mergeWithCutLeaders(deliversSeal)
				require.True(c, isWritableWithin(f.client, f.tenant, "right", 10*time.Second), "no shard serves the right half")
				require.True(c, f.hasAbsorbed(f.acknowledging))
			})
		})
	}
}

func TestMergeWithCutLeadersCompletesBesideASlowDisk(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithCutLeaders(false)
		f.acknowledging.SyncDelay = 350 * time.Millisecond
		isWritable := isWritableWithin(f.client, f.tenant, "right", 20*time.Second)
		f.acknowledging.SyncDelay = 0
		require.True(t, isWritable, "the left leader has no successor")
	})
}
