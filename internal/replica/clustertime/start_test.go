package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

func TestMismatchReachesAStartedNodeThatHearsNoRunningOne(t *testing.T) {
	for _, zoneSize := range []int{1, 2, 10} {
		c := newZonedCluster(zoneSize, zoneSize, zoneSize)
		for index, node := range c.nodes[:2*zoneSize] {
			node.wallOffset, node.partition, node.isBridge = time.Hour, 1, index >= zoneSize
			node.restart()
		}
		c.runChecked(t, holdoverDuration/2)
		c.stepAll(0)
		c.runChecked(t, 2*startTimeout)
		require.Empty(t, c.listUnverified())
	}
}

// restartNodesInAHoldover steps the clocks of three nodes that reach none of the other four, and restarts restartCount of them.
func restartNodesInAHoldover(t *testing.T, restartCount int) *testCluster {
	c := newZonedCluster(1, 2, 4)
	for _, node := range c.nodes[:3] {
		node.wallOffset, node.partition = time.Hour, 1
	}
	c.runChecked(t, holdoverDuration+checkInterval)
	for _, node := range c.nodes[:restartCount] {
		node.restart()
	}
	return c
}

func TestOneRestartedNodeRejoinsAHoldoverWhileMostNodesAreDown(t *testing.T) {
	for restartCount, expectedUnverified := range map[int][]int{1: nil, 2: {0, 1}} {
		c := restartNodesInAHoldover(t, restartCount)
		c.runChecked(t, holdoverDuration+checkInterval)
		require.Equal(t, expectedUnverified, c.listUnverified())
	}
}

func TestTwoRestartedNodesRejoinAHoldoverWhileMostNodesAreDown(t *testing.T) {
	c := restartNodesInAHoldover(t, 2)
	c.runChecked(t, 10*holdoverDuration)
	require.Empty(knownissue.ExpectFailure(t), c.listUnverified())
	for _, node := range c.nodes {
		node.wallOffset, node.partition = 0, 0
	}
	c.runChecked(t, holdoverDuration+checkInterval)
	require.Empty(t, c.listUnverified(), "after the clocks are corrected and all nodes are reachable")
}

func TestSlowAnswersConfirmAClockAfterTheHoldoverWhileMostNodesAreDown(t *testing.T) {
	const offset = time.Hour
	slow := hlc.OffsetEstimate{Low: offset - time.Second, High: offset + time.Second}
	running := answer{measurement: measurement{wall: slow, accepted: slow, hasTime: true}}
	chooseOffset := func(stableDuration time.Duration) time.Duration {
		own := answer{measurement: measurement{wall: hlc.OffsetEstimate{Low: offset, High: offset}, stableDuration: stableDuration}}
		asked := &sample{nodes: make([]sampledNode, 7), zoneCount: 3, waitDuration: stableDuration}
		return New(Config{}).chooseOffset(&timeline{}, &poll{sample: asked, answers: []answer{own, running, running}, offset: offset, maxSkew: testMaxClockSkew}, hlc.Reading{})
	}
	require.Zero(t, chooseOffset(holdoverDuration-time.Second))
	require.Equal(t, offset, chooseOffset(holdoverDuration))
}

func TestNodeThatHasWaitedAloneLetsItsQuorumHearTheRunningNodes(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	early, late := c.nodes[0], c.nodes[1]
	early.wallOffset, early.partition, late.partition = time.Hour, 1, 2
	early.restart()
	c.runChecked(t, 2*startTimeout)
	late.wallOffset, late.partition = time.Hour, 1
	late.restart()
	c.runChecked(t, startTimeout-time.Second)
	late.isBridge = true
	c.runChecked(t, holdoverDuration/2)
}

func TestNodeStartsBesideOneWhoseMonotonicClockHasDriftedAlone(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	alone, started := c.nodes[0], c.nodes[1]
	alone.partition = 1
	for range 30 {
		alone.monotonicOffset += 30 * time.Millisecond
		c.run(time.Second)
	}
	started.partition = 1
	started.restart()
	c.run(holdoverDuration / 2)
	unverifiedBeforeHoldover := c.listUnverified()
	c.run(holdoverDuration)
	require.Empty(t, c.listUnverified())
	require.Empty(knownissue.ExpectFailure(t), unverifiedBeforeHoldover)
}

// restartNodeBesideAnOutlier restarts a node with a right clock. middleCount clocks agree both with it and with an outlier, and as many less one are down.
func restartNodeBesideAnOutlier(middleCount int) *testCluster {
	c := newZonedCluster(2*middleCount + 1)
	c.nodes[1].slew(-1400 * time.Millisecond)
	for index, node := range c.nodes[2:] {
		node.slew(-700 * time.Millisecond)
		node.partition = index / middleCount
	}
	c.run(4 * checkInterval)
	c.nodes[0].restart()
	c.run(checkInterval)
	return c
}

func TestStartedNodeDoesNotAdoptTheTimeOfAnOutlier(t *testing.T) {
	require.Zero(t, restartNodeBesideAnOutlier(2).nodes[0].getError())
}

func TestStartedNodeOfThreeDoesNotAdoptTheTimeOfAnOutlier(t *testing.T) {
	c := restartNodeBesideAnOutlier(1)
	require.Empty(t, c.listUnverified())
	require.Zero(t, c.nodes[0].getError())
	c.nodes[1].partition = 1
	c.run(2 * checkInterval)
	require.Empty(t, c.listUnverified(), "after the outlier has become unreachable")
}

// The started node cannot tell which outer clock is right. If it is the outlier, it stays within the bound of its own clock and the middle one.
func TestStartedOutlierOfThreeRecoversOnceItsClockIsCorrected(t *testing.T) {
	for _, runDuration := range []time.Duration{checkInterval, holdoverDuration} {
		c := newZonedCluster(1, 1, 1)
		outlier, middle := c.nodes[0], c.nodes[1]
		middle.slew(300 * time.Millisecond)
		c.run(4 * checkInterval)
		outlier.wallOffset = 900 * time.Millisecond
		outlier.restart()
		c.run(runDuration)
		require.Equal(t, outlier.wallOffset, outlier.getError())
		middle.partition, outlier.wallOffset = 1, 0
		correctedAt := c.elapsed
		for c.run(testTickInterval); outlier.Read().IsUnverified; c.run(testTickInterval) {
			require.Less(t, c.elapsed-correctedAt, holdoverDuration+checkInterval)
		}
		t.Logf("corrected after %s, and verified %s later", runDuration, c.elapsed-correctedAt)
		require.Zero(t, outlier.getError())
	}
}

func TestMismatchEndsWhenItsNodeLeavesTheCluster(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	mismatching := c.nodes[2]
	for index, node := range c.nodes[:2] {
		node.wallOffset, node.partition, node.isBridge = time.Hour, 1, index == 0
		node.restart()
	}
	c.run(time.Second)
	mismatching.partition, c.nodes[0].isBridge = 2, false
	c.run(2 * startTimeout)
	require.Subset(t, c.listUnverified(), []int{0, 1}, "the node is only silent")
	c.members = c.members[:2]
	c.run(2 * startTimeout)
	require.Subset(t, []int{2}, c.listUnverified())
}
