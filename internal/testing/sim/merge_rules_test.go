package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The middle shard is locked for its right neighbour when its left one locks for it. If it dropped
// its own lock, the right shard would stay sealed. The delays cover each step of the first merge.
func TestOverlappingMergesLeaveNoShardSealed(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for delay := time.Duration(0); delay < 200*time.Millisecond; delay += 10 * time.Millisecond {
			client.MustSplit(tenant.ID, "middle")
			client.MustSplit(tenant.ID, "right")
			c.WaitUntilSettled()
			left, _ := c.Locate(tenant.ID, "left")
			middle, _ := c.Locate(tenant.ID, "middle")
			right, _ := c.Locate(tenant.ID, "right")
			require.NoError(c, client.Merge(middle, right))
			c.Sleep(delay)
			require.NoError(c, client.Merge(left, middle))
			c.WaitUntilSettled()
		}
	})
}

func TestMergeCompletesWhileTheRightShardIsBusy(t *testing.T) {
	runScenario(t, Config{SyncLatency: 30 * time.Millisecond, Retention: 10 * time.Second}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustSplit(tenant.ID, "middle")
		client.MustPut(tenant, "right")
		c.WaitUntilSettled()
		left, _ := c.Locate(tenant.ID, "left")
		right, _ := c.Locate(tenant.ID, "right")
		// Writes arrive faster than syncs complete, so the right shard always has a pending proposal.
		for index := range 1000 {
			c.Go(func() { client.clone().Write(tenant, "right-"+strconv.Itoa(index), Write{}) })
			if c.Sleep(2 * time.Millisecond); index == 50 {
				c.Go(func() { require.NoError(c, client.Merge(left, right)) })
			}
		}
		merged, _ := c.Locate(tenant.ID, "right")
		require.Equal(c, left.ID(), merged.ID(), "the merge did not complete under load")
	})
}
