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
