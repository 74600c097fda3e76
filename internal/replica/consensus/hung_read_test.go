package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

func TestLeaderWithAHungReadTransfersBesideSlowDisks(t *testing.T) {
	keepsLeadership := func(isDiskSlow bool) bool {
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
		// These are the conditions that the store sets for a hung read.
		hung.conditions.IsDegraded, hung.conditions.LeaderTransferShare = true, 1
		c.performAction("run")
		return hung.member.leader != nil
	}
	require.False(t, keepsLeadership(false))
	require.False(knownissue.ExpectFailure(t), keepsLeadership(true), "the node with the hung read still leads")
}
