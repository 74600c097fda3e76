package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSilentNodeIsNotRetiredBeforeAnEarlierControllersRequestsExpire(t *testing.T) {
	for name, test := range map[string]struct {
		controllerAge, silence time.Duration
		expectedIDs            []keyspace.NodeID
	}{
		"new controller": {time.Second, startTimeout, nil},
		"old controller": {additionTimeout, startTimeout, []keyspace.NodeID{2}},
		"long silence":   {time.Second, additionTimeout, []keyspace.NodeID{2}},
	} {
		t.Run(name, func(t *testing.T) {
			plan, now := makePlan(t, 1, 1), startTime.Add(test.controllerAge)
			c := loadPlan(plan, 2)
			leaving := &wire.Node{Id: 2, Address: "leaving", DiskToken: "leaving"}
			c.mergeNode(&wire.NodeRecord{Node: leaving, Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Version: 5}, startTime)
			sendReports(t, c, now, makeReports(plan)...)
			c.nodesByID[2].silentFor = test.silence
			require.Equal(t, test.expectedIDs, newPlacer(c).listEmptyLeavingNodes(now))
			progress, err := newPlacer(c).getProgress(2, now)
			require.NoError(t, err)
			require.Empty(t, progress.Blocker, "a blocker makes the command fail")
			require.Equal(t, test.expectedIDs == nil, strings.Contains(progress.WaitCause, "previous leader"), progress.WaitCause)
		})
	}
}

func TestDecommissionIsCompleteOnlyOnceTheSurvivorsKnowIt(t *testing.T) {
	plan := makePlan(t, 1, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	leaving := &wire.Node{Id: 4, Address: "leaving", DiskToken: "leaving"}
	c.mergeNode(&wire.NodeRecord{Node: leaving, Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Version: 1}, startTime)
	sendReports(t, c, startTime, slices.Repeat(reports, 2)...)
	c.mergeNode(&wire.NodeRecord{Node: leaving, Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Retired: true, Version: 2}, startTime)
	isComplete := func() bool {
		progress, err := newPlacer(c).getProgress(4, startTime)
		require.NoError(t, err)
		return progress.Complete
	}
	require.False(t, isComplete())
	response, _ := sendReports(t, c, startTime, reports...)
	require.Equal(t, []uint64{4}, response.AbsentNodes.GetInactiveNodeIds())
	sendReports(t, c, startTime, reports[0])
	require.False(t, isComplete(), "one of three nodes has acknowledged the list")
	sendReports(t, c, startTime, reports[1])
	require.True(t, isComplete())
}
