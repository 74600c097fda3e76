package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/lease"
)

// setHungRead sets the conditions that the store sets for a hung read.
func (n *testNode) setHungRead() {
	n.conditions.HasHungRead, n.conditions.IsDegraded, n.conditions.LeaderTransferShare = true, true, 1
}

func TestLeaderWithAHungReadTransfersBesideSlowDisks(t *testing.T) {
	keepsLeadership := func(isDiskSlow, isReported bool) bool {
		c := &testCluster{t: t}
		c.performAction("create")
		c.performAction("run")
		hung := c.findNode("n1")
		require.NotNil(t, hung.member.leader)
		for _, node := range c.nodes {
			if isDiskSlow {
				node.conditions.SyncLatency = lease.MaxFastSyncLatency * 4 / 3
			}
		}
		c.performAction("run")
		hung.setHungRead()
		hung.conditions.HasHungRead = isReported
		c.performAction("run")
		return hung.member.leader != nil
	}
	require.False(t, keepsLeadership(false, false), "the node still leads at cluster version 4, which has no HasHungRead")
	require.False(t, keepsLeadership(false, true))
	require.False(t, keepsLeadership(true, true), "the node with the hung read still leads")
}

func TestLeaderWithAHungReadTransfersOnlyToANodeWithoutOne(t *testing.T) {
	c := &testCluster{t: t}
	c.performAction("create")
	c.performAction("run")
	first, second, third := c.findNode("n1"), c.findNode("n2"), c.findNode("n3")
	term := first.member.term
	second.setHungRead()
	third.setHungRead()
	c.performAction("run")
	first.setHungRead()
	c.performAction("run")
	require.NotNil(t, first.member.leader)
	require.Equal(t, term, first.member.term)

	third.conditions.HasHungRead, third.conditions.IsOverloaded = false, true
	c.performAction("run")
	c.performAction("run")
	require.NotNil(t, third.member.leader, "a degraded and overloaded node is no successor")
	require.Equal(t, term+1, third.member.term)
}

// A full leader would refuse the puts that the other two can commit.
func TestLeaderWithAHungReadTransfersToNoFullNodeBesideAMajorityWithSpace(t *testing.T) {
	c := &testCluster{t: t}
	c.performAction("create")
	c.performAction("run")
	first, second, full := c.findNode("n1"), c.findNode("n2"), c.findNode("n3")
	second.setHungRead()
	full.conditions.IsDiskFull = true
	c.performAction("run")
	first.setHungRead()
	c.performAction("run")
	require.NotNil(t, first.member.leader)

	second.conditions.IsDiskFull = true
	c.performAction("run")
	c.performAction("run")
	require.NotNil(t, full.member.leader, "no put can commit, and the gets still hang")
}
