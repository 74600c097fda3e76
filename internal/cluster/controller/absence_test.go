package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/catalog/catalogtest"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestDeadNodeIsInactiveOnlyWithoutReplicas(t *testing.T) {
	plan := makePlan(t, 1, 2, 1, 1)
	for _, shard := range plan.Shards {
		shard.Replicas = []*wire.Replica{{NodeId: 1, ReplicaId: 1}, {NodeId: 3, ReplicaId: 2}, {NodeId: 4, ReplicaId: 3}}
	}
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime.Add(DefaultRepairDelay)
	runPass := func(live ...*wire.NodeReport) *wire.AbsentNodes {
		sendReports(t, c, now, live...)
		newPlacer(c).preparePass(now, DefaultRepairDelay)
		response, _ := sendReports(t, c, now, reports[0])
		return response.AbsentNodes
	}
	require.Equal(t, []uint64{2}, runPass(reports[0], reports[2]).InactiveNodeIds)
	require.Nil(t, runPass(), "nothing has changed")
	require.Empty(t, runPass(reports[1]).InactiveNodeIds)
}

func TestPausedNodeTakesItsAddressBackOnlyFromASilentSuccessor(t *testing.T) {
	t.Run("later start", func(t *testing.T) { testAddressClaimAgainstSuccessor(t, 2, time.Second) })
	// Without a higher start count than the original's, the successor's registration first waits for the original's silence.
	t.Run("equal start count", func(t *testing.T) { testAddressClaimAgainstSuccessor(t, 1, 10*time.Second) })
}

func testAddressClaimAgainstSuccessor(t *testing.T, successorStartCount uint64, registrationTimeout time.Duration) {
	runWithCluster(t, func(c *testCluster) {
		const id = 6
		c.getStatus()
		original := c.getNode(id).node
		c.stopNode(id)
		// A shard without a leader is not repaired, and keeps every ID from being retired permanently.
		c.shards.Update(func(shards []*catalogtest.Shard) { shards[1].Elect(0) })
		successor := &wire.Node{Address: original.Address, DiskToken: "empty"}
		joined, err := c.join(successor)
		require.NoError(c, err)
		_, err = c.join(original)
		require.NoError(c, err, "the successor has not reported")
		status := c.getStatus()
		require.False(c, status.Nodes[id-1].Retired)
		require.True(c, status.Nodes[id].Retired)

		successor.Id, successor.StartCount = joined.NodeId, successorStartCount
		c.startNode(successor, nil)
		time.Sleep(registrationTimeout)
		_, err = c.join(original)
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err))
	})
}
