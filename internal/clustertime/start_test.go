package clustertime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/knownissue"
)

func TestContestReachesAStartedNodeThatHearsNoRunningOne(t *testing.T) {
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

func TestOneRestartedNodeRejoinsAHoldoverWhileMostNodesAreDown(t *testing.T) {
	for restartCount, expectedUnverified := range map[int][]int{1: nil, 2: {0, 1}} {
		c := newZonedCluster(1, 2, 4)
		for _, node := range c.nodes[:3] {
			node.wallOffset, node.partition = time.Hour, 1
		}
		c.runChecked(t, holdoverDuration+checkInterval)
		for _, node := range c.nodes[:restartCount] {
			node.restart()
		}
		c.runChecked(t, holdoverDuration+checkInterval)
		require.Equal(t, expectedUnverified, c.listUnverified())
	}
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

// measureErrorBesideAnOutlier restarts a node with a right clock. middleCount clocks agree both with it and with an outlier, and as many less one are down.
func measureErrorBesideAnOutlier(t *testing.T, middleCount int) time.Duration {
	c := newZonedCluster(2*middleCount + 1)
	c.nodes[1].slew(-1400 * time.Millisecond)
	for index, node := range c.nodes[2:] {
		node.slew(-700 * time.Millisecond)
		node.partition = index / middleCount
	}
	c.run(4 * checkInterval)
	c.nodes[0].restart()
	c.run(checkInterval)
	require.False(t, c.nodes[0].Read().IsUnverified)
	return c.nodes[0].getError()
}

func TestStartedNodeDoesNotAdoptTheTimeOfAnOutlier(t *testing.T) {
	require.Zero(t, measureErrorBesideAnOutlier(t, 2))
}

func TestStartedNodeOfThreeDoesNotAdoptTheTimeOfAnOutlier(t *testing.T) {
	require.Zero(t, measureErrorBesideAnOutlier(t, 1))
}

func TestTieIsDecidedOnlyByARunningNodeThatAgreesWithBothTimes(t *testing.T) {
	const localOffset, middleOffset, outlierOffset = time.Hour, time.Hour - 700*time.Millisecond, time.Hour - 1400*time.Millisecond
	makeEstimate := func(offset time.Duration) hlc.OffsetEstimate { return hlc.OffsetEstimate{Low: offset, High: offset} }
	makeAnswer := func(offset time.Duration, hasTime bool) answer {
		return answer{measurement: measurement{wall: makeEstimate(offset), accepted: makeEstimate(offset), hasTime: hasTime}}
	}
	makePoll := func() *poll {
		answers := []answer{makeAnswer(localOffset, false), makeAnswer(middleOffset, true), makeAnswer(outlierOffset, true)}
		return &poll{sample: &sample{nodes: make([]sampledNode, 3)}, answers: answers, offset: localOffset, maxSkew: testMaxClockSkew}
	}
	require.True(t, makePoll().isContestedOnlyByOutliers())
	for name, changePoll := range map[string]func(*poll){
		"an answer is due":                    func(p *poll) { p.nodes = make([]sampledNode, 4) },
		"the middle node has just started":    func(p *poll) { p.answers[1].isStarted = true },
		"the middle clock has stepped":        func(p *poll) { p.answers[1].wall = makeEstimate(time.Minute) },
		"the middle answer is slow":           func(p *poll) { p.answers[1].accepted.Low -= 100 * time.Millisecond },
		"the other time is a holdover":        func(p *poll) { p.answers[2].wall = makeEstimate(localOffset) },
		"the middle node refuses that time":   func(p *poll) { p.answers[2] = makeAnswer(outlierOffset-100*time.Millisecond, true) },
		"the other time has a greater number": func(p *poll) { p.answers, p.nodes = append(p.answers, p.answers[2]), make([]sampledNode, 4) },
	} {
		p := makePoll()
		changePoll(p)
		require.False(t, p.isContestedOnlyByOutliers(), name)
	}
}
