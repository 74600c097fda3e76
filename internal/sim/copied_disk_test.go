package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// Only the added node has witnessed the later state of the copied disk, whose log lists that node but whose engine does not.
func TestCopiedDiskWaitsForAVoterThatOnlyItsLogNames(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, FlushInterval: time.Hour}, func(c *Cluster) {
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
		image := copied.CopyDisk()
		f.client.MustPut(f.tenant, "right")
		c.Sleep(time.Second)
		added.Kill()
		copied.RestoreDisk(image, true)
		copied.Start()
		c.Sleep(time.Second)
		c.HealNetwork()
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, f.client.Get(f.tenant, "right", Read{}).Code)
	})
}
