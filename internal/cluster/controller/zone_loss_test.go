package controller

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// Node 1 has failed, but still counts as live. It looks like the best target, because the elections have given its leaderships to node 2.
func TestTransfersToAFailedZoneDoNotDelayTheBalancingOfTheOthers(t *testing.T) {
	plan := makePlan(t, 12, 1, 1, 1)
	c, reports, now := loadPlan(plan, 1), makeReports(plan), startTime
	const failedNode, idleNode keyspace.NodeID = 1, 3
	p := newPlacer(c)
	for _, report := range reports {
		report.Serving = nil
	}
	for _, shard := range plan.Shards {
		served := makeServing(shard, 2, 2)
		served.Load = &wire.ShardLoad{RequestRate: 1000}
		reports[1].Serving = append(reports[1].Serving, served)
	}
	p.settings.Store(&wire.Settings{BalancingPaused: true})
	for range 15 {
		now = now.Add(time.Second)
		sendReports(t, c, now, reports...)
		p.planPass(now, time.Second)
	}
	p.settings.Store(nil)
	sendReports(t, c, now, reports...)
	acceptedCount := 0
	for range 4 {
		now = now.Add(200 * time.Millisecond)
		for _, planned := range p.planPass(now, 200*time.Millisecond) {
			switch planned.Add {
			case failedNode:
				c.recordRefusal(planned, errors.New("the node is down"), now)
			case idleNode:
				acceptedCount++
			}
		}
	}
	require.InDelta(t, 6, acceptedCount, 1)
}
