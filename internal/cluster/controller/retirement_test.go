package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestNodeIsRetiredOnlyOnceItCanReceiveNoReplica(t *testing.T) {
	plan := makePlan(t, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	p := newPlacer(c)
	leaving := &wire.Node{Id: 2, Address: "leaving", DiskToken: "leaving", Build: &wire.Build{MinimumVersion: 2, MaximumVersion: uint32(clusterversion.Fenced)}}
	p.markPending([]placement.Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: plan.Shards[1], Add: 2, Remove: 1}}, startTime)
	c.mergeNode(&wire.NodeRecord{Node: leaving, Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Version: 5}, startTime)
	sendReports(t, c, startTime, reports...)
	c.nodesByID[2].silentFor = startTimeout
	require.Empty(t, p.listEmptyLeavingNodes(startTime), "a request that names the silent node is unresolved")

	changed := plan.Shards[1].CloneVT()
	changed.Generation += 2
	c.learnRoute(&wire.Route{Shard: changed}, startTime)
	require.Equal(t, []keyspace.NodeID{2}, p.listEmptyLeavingNodes(startTime))

	report := &wire.NodeReport{Node: leaving, VacatedVersion: 3}
	response, _ := sendReports(t, c, startTime, report)
	require.True(t, response.IsLeaving)
	require.Empty(t, p.listEmptyLeavingNodes(startTime), "the live node has confirmed an earlier decommission")
	report.VacatedVersion = response.RecordVersion
	sendReports(t, c, startTime, report)
	require.Equal(t, []keyspace.NodeID{2}, p.listEmptyLeavingNodes(startTime))
}

func TestNodeWithAStalledDiskIsRetiredWithoutItsConfirmation(t *testing.T) {
	plan := makePlan(t, 1, 1)
	c := loadPlan(plan, 1)
	p := newPlacer(c)
	leaving := &wire.Node{Id: 2, Address: "leaving", DiskToken: "leaving", Build: &wire.Build{MinimumVersion: 2, MaximumVersion: uint32(clusterversion.Fenced)}}
	c.mergeNode(&wire.NodeRecord{Node: leaving, Mode: wire.NodeMode_NODE_MODE_DECOMMISSIONED, Version: 5}, startTime)
	sendReports(t, c, startTime, append(makeReports(plan), &wire.NodeReport{Node: leaving, Metrics: &wire.NodeMetrics{StallMs: reporting.LogStallTimeout.Milliseconds()}})...)
	require.Equal(t, []keyspace.NodeID{2}, p.listEmptyLeavingNodes(startTime))

	p.markPending([]placement.Action{{Operation: wire.Operation_OPERATION_CHANGE_REPLICAS, Descriptor: plan.Shards[1], Add: 2, Remove: 1}}, startTime)
	require.Empty(t, p.listEmptyLeavingNodes(startTime), "a request that names the node is unresolved")
}
