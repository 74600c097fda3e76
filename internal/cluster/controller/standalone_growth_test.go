package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestStandaloneSoleVoterGainsNoVoters(t *testing.T) {
	report, descriptor := &wire.NodeReport{NeedsSeedsToGrow: true}, &wire.Descriptor{ShardId: 2, Replicas: []*wire.Replica{{NodeId: 1}}}
	c := &cluster{nodeCount: 2, nodesByID: map[keyspace.NodeID]*nodeEntry{1: {report: report}}}
	require.False(t, c.isGrowthBlocked(descriptor), "a cluster of two nodes still splits and moves its shards")
	c.nodeCount = 3
	require.True(t, c.isGrowthBlocked(descriptor))
	report.NeedsSeedsToGrow = false
	require.False(t, c.isGrowthBlocked(descriptor))
}

func TestSoleVoterGainsNoVotersUntilTheSecondNodeHasSavedAThird(t *testing.T) {
	catalog := &wire.Descriptor{ShardId: uint64(keyspace.CatalogShard), Replicas: []*wire.Replica{{NodeId: 1}}}
	descriptor := &wire.Descriptor{ShardId: 2, Replicas: []*wire.Replica{{NodeId: 1}}}
	first, second := &nodeEntry{node: &wire.Node{Id: 1}}, &nodeEntry{node: &wire.Node{Id: 2}}
	c := &cluster{
		nodeCount: 3, nodes: []*nodeEntry{first, second, {node: &wire.Node{Id: 3}, report: &wire.NodeReport{}}},
		nodesByID:  map[keyspace.NodeID]*nodeEntry{1: first},
		shardsByID: map[keyspace.ShardID]*shardEntry{keyspace.CatalogShard: {route: &wire.Route{Shard: catalog}}},
	}
	require.True(t, c.isGrowthBlocked(descriptor), "without a report of the second node")
	second.report = &wire.NodeReport{}
	require.False(t, c.isGrowthBlocked(descriptor))
	second.report.LacksThirdNode = true
	require.True(t, c.isGrowthBlocked(descriptor))
	second.isRetired = true
	require.False(t, c.isGrowthBlocked(descriptor), "after the second node's decommission")
	second.isRetired, catalog.Replicas = false, make([]*wire.Replica, 3)
	require.False(t, c.isGrowthBlocked(descriptor), "a rebuilt shard of a replicated cluster")
}
