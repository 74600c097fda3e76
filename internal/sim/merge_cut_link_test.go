package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/keyspace"
)

func TestMergeCompletesWhenItsLeadersAreCutFromEachOther(t *testing.T) {
	for name, deliversSeal := range map[string]bool{"the left leader misses the seal": false, "the right leader misses the absorption": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				f := newMergeFixture(c)
				f.client.MustLead(f.tenant.ID, "right", f.lagging)
				f.client.MustLead(keyspace.CatalogTenant, "", f.acknowledging)
				// The seal waits for the right leader's own flush.
				f.lagging.BlocksEngineCalls = func() bool { return !deliversSeal && !c.GetLink(f.leader, f.lagging).IsCut }
				require.NoError(c, f.client.Merge(f.left, f.right))
				if deliversSeal {
					f.waitForStep("the right leader seals its shard", func() bool { return f.hasSealed(f.lagging) })
				} else {
					c.Sleep(500 * time.Millisecond)
				}
				c.GetLink(f.leader, f.lagging).IsCut, c.GetLink(f.lagging, f.leader).IsCut = true, true
				c.WaitUntil("the right shard is sealed", func() bool { return f.hasSealed(f.lagging) })
				f.lagging.BlocksEngineCalls = nil
				require.True(c, isWritableWithin(f.client, f.tenant, "right", 10*time.Second), "no shard serves the right half")
				require.True(c, f.hasAbsorbed(f.acknowledging))
			})
		})
	}
}
