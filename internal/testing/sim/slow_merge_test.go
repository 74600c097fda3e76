package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMergeCompletesWhenEveryFlushIsSlow(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newMergeFixture(c)
		for index, node := range c.Nodes {
			flushedAt := c.now + 3*time.Second + time.Duration(index)*time.Second
			node.BlocksEngineCalls = func() bool { return c.now < flushedAt }
		}
		require.NoError(c, f.client.Merge(f.left, f.right))
		c.WaitUntil("the leader absorbs the right shard", func() bool { return f.hasAbsorbed(f.leader) })
	})
}

func TestMergeAbortsWhenOneFlushHangs(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newMergeFixture(c)
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		f.lagging.BlocksEngineCalls = func() bool { return true }
		require.NoError(c, f.client.Merge(f.left, f.right))
		c.Sleep(200 * time.Millisecond)
		put := f.client.MustPut(f.tenant, "right")
		require.Less(c, time.Duration(put.Returned-put.Invoked), 2500*time.Millisecond)
		require.False(c, f.hasAbsorbed(f.leader))
	})
}
