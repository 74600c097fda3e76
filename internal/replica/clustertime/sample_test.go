package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
	require.LessOrEqual(t, maxTargetCount, 2*sampleSize)
}

// The node reaches none of its sample at first, so only a later sample can show its drift.
func TestDriftIsDetectedBesideASilentSample(t *testing.T) {
	c := newTestCluster(90, 3)
	c.run(2 * checkInterval)
	node := c.nodes[0]
	require.Len(t, node.sample.nodes, sampleSize)
	for _, sampled := range node.sample.nodes[1:] {
		c.nodes[sampled.id-1].partition = 1
	}
	node.wallOffset, node.monotonicOffset = time.Second, node.monotonicOffset+time.Second
	c.run(2*checkInterval + answerTimeout)
	require.Equal(t, []int{0}, c.listUnverified())
}
