package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// Each node that is asked during the partition gets a new connection at its end.
func TestCutOffZoneAsksFewNodesAtOnce(t *testing.T) {
	const zoneCount = 3
	c := newTestCluster(90, zoneCount)
	c.run(time.Second)
	for index := 0; index < len(c.nodes); index += zoneCount {
		c.nodes[index].partition = 1
	}
	c.run(2 * checkInterval)
	node, maxTargetCount := c.nodes[0], 0
	for end := c.elapsed + checkInterval; c.elapsed < end; c.elapsed += testTickInterval {
		_, targets := node.Tick(node.maxGranted)
		maxTargetCount = max(maxTargetCount, len(targets))
	}
	require.False(t, node.Read().IsUnverified)
	require.Positive(t, maxTargetCount)
	require.LessOrEqual(knownissue.ExpectFailure(t), maxTargetCount, 2*sampleSize)
}
