package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRepairWaitsForTheOtherNodesOfAReturningZone(t *testing.T) {
	plan := makePlan(t, 12, 2, 2, 2)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	c.repairDelay = time.Minute
	sendReports(t, c, startTime, reports...)
	for _, entry := range c.nodes {
		entry.silentFor = c.repairDelay
	}
	returnedAt := startTime.Add(2 * c.repairDelay)
	sendReports(t, c, returnedAt, reports[0])
	getState := func(isInZone bool, elapsed time.Duration) placement.NodeState {
		index := 1 + slices.IndexFunc(plan.Nodes[1:], func(node *wire.Node) bool { return (node.Zone == plan.Nodes[0].Zone) == isInZone })
		return newPlacer(c).buildNodeViews(returnedAt.Add(elapsed))[index].State
	}
	require.Equal(t, placement.NodeSilent, getState(true, 14*time.Second))
	require.Equal(t, placement.NodeDead, getState(false, 0))
	require.Equal(t, placement.NodeDead, getState(true, 15*time.Second))

	c.nodes[0].silentFor = 20 * time.Second
	sendReports(t, c, returnedAt.Add(25*time.Second), reports[0])
	require.Equal(t, placement.NodeDead, getState(true, 26*time.Second), "a node that keeps crashing delayed the repair")
}

func TestCongestionDuringACatchUpIsForgottenAtItsEnd(t *testing.T) {
	plan := makePlan(t, 3, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	c.nodes[0].silentFor = c.repairDelay
	reports[0].CatchingUp, reports[0].Metrics = true, makeWriteMetrics(time.Second)
	reports[0].Metrics.OperationRate = 1000
	for range 10 {
		now = now.Add(time.Second)
		sendReports(t, c, now, reports...)
		newPlacer(c).preparePass(now, time.Second)
	}
	view := newPlacer(c).buildNodeViews(now)[0]
	require.True(t, view.IsWarmingUp)
	require.Positive(t, min(view.Capacity, view.Slowness))
	reports[0].CatchingUp = false
	sendReports(t, c, now, reports...)
	view = newPlacer(c).buildNodeViews(now)[0]
	require.Zero(t, max(view.Capacity, view.Slowness))
}
