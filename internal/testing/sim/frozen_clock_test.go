package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// freeze is Pause, and stops both clocks, as a hypervisor can.
func (n *Node) freeze() (resume func()) {
	frozenAt, resumeProcess := n.cluster.now, n.Pause()
	return func() {
		n.clock.monotonicOrigin -= n.cluster.now - frozenAt
		n.clock.offset -= n.cluster.now - frozenAt
		resumeProcess()
	}
}

// The former followers answer the probe before the deposed leader has heard anything else from them.
func TestFrozenLeaderThatReachesAVoterOfItsSuccessorServesNoStaleRead(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		reader := c.NewClient()
		reader.Timeout = 500 * time.Millisecond
		require.True(c, reader.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
		resume := leader.freeze()
		c.Partition(leader)
		client.MustPut(tenant, "key")
		c.Sleep(time.Second)
		c.HealNetwork()
		resume()
		require.False(c, reader.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
	})
}

// Each follower in turn is the one that the leader has found faster.
func TestCurrentReadDoesNotWaitForAPausedFollower(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		for _, follower := range listOthers(c, leader) {
			c.Sleep(2 * time.Second)
			client.MustLead(tenant.ID, "key", leader)
			resume, pausedAt := follower.Pause(), c.now
			for range 10 {
				require.True(c, client.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
			}
			require.Less(c, c.now-pausedAt, 100*time.Millisecond, "ten reads beside a paused follower")
			resume()
		}
	})
}

func TestLeaderWithAFrozenClockServesNoStaleReadByDefault(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		reader := c.NewClient()
		reader.Timeout = 500 * time.Millisecond
		require.True(c, reader.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
		resume := leader.freeze()
		c.Partition(leader)
		client.MustPut(tenant, "key")
		resume()
		require.False(c, reader.GetFromNode(leader, tenant, "key", Read{RequireQuorum: true}).IsServed())
	})
}
