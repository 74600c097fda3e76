package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// countElections returns the elections from the start of fault until the cluster has been idle for a while after it.
func countElections(c *Cluster, fault func()) uint64 {
	client := c.NewClient()
	tenant := client.MustCreateTenant("a")
	c.Sleep(3 * time.Second)
	_, before := sumConsensusCounters(c)
	fault()
	c.Sleep(5 * time.Second)
	client.MustPut(tenant, "key")
	_, after := sumConsensusCounters(c)
	return after - before
}

// The disk that recovers first must not attract the leaders of those that are about to.
func TestStaggeredStallOfAllDisksCostsNoElection(t *testing.T) {
	runScenario(t, Config{NodeCount: 3, ShardCount: 30}, func(c *Cluster) {
		require.Zero(c, countElections(c, func() {
			for _, node := range c.Nodes {
				node.StallDisk(2 * time.Second)
				c.Sleep(150 * time.Millisecond)
			}
		}), "the staggered stall caused elections")
	})
}

// A node must not take its own pause for the silence of its peers.
func TestPauseOfAllNodesCostsNoElection(t *testing.T) {
	runScenario(t, Config{NodeCount: 3, ShardCount: 30}, func(c *Cluster) {
		require.Zero(c, countElections(c, func() {
			var resumers []func()
			for _, node := range c.Nodes {
				resumers = append(resumers, node.Pause())
			}
			c.Sleep(2 * time.Second)
			for _, resume := range resumers {
				resume()
				c.Sleep(30 * time.Millisecond)
			}
		}), "the pause caused elections")
	})
}

// The follower that is not the successor must not campaign, however long the transfer's messages take.
func TestLeadershipTransferCostsOneElection(t *testing.T) {
	const transferCount = 12
	runScenario(t, Config{NodeCount: 3}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("b")
		require.Equal(c, uint64(transferCount), countElections(c, func() {
			for index := range transferCount {
				_, leader := c.Locate(tenant.ID, "key")
				successor := c.Nodes[(leader.index+1+index%2)%len(c.Nodes)]
				c.GetLink(leader, successor).Delay = 100 * time.Millisecond
				client.MustLead(tenant.ID, "key", successor)
				c.HealNetwork()
				client.MustPut(tenant, "key")
			}
		}), "a handoff did not cost exactly one election")
	})
}

// A campaign that times out before its syncs have finished only raises the term again.
func TestElectionsAllowForSlowSyncs(t *testing.T) {
	runScenario(t, Config{ShardCount: 30, NodeCount: 9}, func(c *Cluster) {
		c.config.SyncLatency = 300 * time.Millisecond
		for _, node := range c.Nodes {
			node.Kill()
			node.Start()
		}
		c.WaitUntilSettled()
		c.config.SyncLatency = time.Millisecond
		var electionCount uint64
		for _, node := range c.Nodes {
			electionCount += node.instance.components.Store.Stats().Elections
		}
		require.LessOrEqual(c, int(electionCount), 6*c.config.ShardCount, "slow syncs caused too many elections")
	})
}
