package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMoveWaitsIfTheRemainingClocksDisagreeWithEachOther(t *testing.T) {
	for name, isLeaderReplaced := range map[string]bool{"a follower is replaced": false, "the leader is replaced": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
				f := newSettledFixture(c)
				remaining, replaced := f.leader, f.acknowledging
				if isLeaderReplaced {
					remaining, replaced = replaced, remaining
				}
				added := f.findSpare(replaced)
				remaining.SetClockOffset(400 * time.Millisecond)
				added.SetClockOffset(-500 * time.Millisecond)
				f.lagging.Kill()
				c.Sleep(3 * time.Second)
				descriptor, _ := c.Locate(f.tenant.ID, "right")
				require.NoError(c, f.client.ChangeReplicas(descriptor, added.id, replaced.id))
				c.Sleep(10 * time.Second)
				require.True(c, isWritableWithin(f.client, f.tenant, "right", 10*time.Second), "the shard needs both clocks")
				added.SetClockOffset(0)
				remaining.SetClockOffset(0)
			})
		})
	}
}
