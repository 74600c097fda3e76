package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestNodeWithoutItsVolumeReceivesNoSoleVoter(t *testing.T) {
	for name, test := range map[string]struct {
		address        string
		mode           wire.NodeMode
		isMoveExpected bool
	}{
		"filling":                         {mode: wire.NodeMode_NODE_MODE_ACTIVE},
		"decommission":                    {mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED},
		"filling at another address":      {"other", wire.NodeMode_NODE_MODE_ACTIVE, true},
		"decommission at another address": {"other", wire.NodeMode_NODE_MODE_DECOMMISSIONED, true},
	} {
		t.Run(name, func(t *testing.T) {
			plan := makePlan(t, 16, 2)
			c, reports, intact, displaced := loadPlan(plan, 1), makeReports(plan), plan.Nodes[0], plan.Nodes[1]
			successor := &wire.Node{Id: 3, Address: test.address, Zone: displaced.Zone, DiskToken: "successor"}
			if successor.Address == "" {
				successor.Address = displaced.Address
			}
			for _, served := range slices.Concat(reports[0].Serving, reports[1].Serving) {
				served.Load = &wire.ShardLoad{SizeBytes: new(uint64(1 << 20))}
			}
			sendReports(t, c, startTime, reports...)
			c.mergeNode(&wire.NodeRecord{Node: intact, Mode: test.mode, Version: 1}, startTime)
			c.mergeNode(&wire.NodeRecord{Node: displaced, Retired: true, Displaced: true, Version: 1}, startTime)
			c.mergeNode(&wire.NodeRecord{Node: successor, Version: 1}, startTime)
			sendReports(t, c, startTime, reports[0], &wire.NodeReport{Node: successor, ClockHealthy: true})
			actions := newPlacer(c).planPass(startTime, time.Minute)
			require.Equal(t, test.isMoveExpected, len(actions) > 0, "%v", actions)
		})
	}
}
