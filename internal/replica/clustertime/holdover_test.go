package clustertime

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runChecked runs for duration, and requires that no verified node ever stamps more than the skew bound from true time.
func (c *testCluster) runChecked(t *testing.T, duration time.Duration) {
	t.Helper()
	for end := c.elapsed + duration; c.elapsed < end; {
		c.run(testTickInterval)
		for index, node := range c.nodes {
			if clockError := node.getError(); !node.Read().IsUnverified && clockError.Abs() > testMaxClockSkew {
				require.Failf(t, "wrong time", "node %d stamps with an error of %s at %s", index, clockError, c.elapsed)
			}
		}
	}
}

func setWallOffsets(nodes []*testNode, offset time.Duration) {
	for _, node := range nodes {
		node.wallOffset = offset
	}
}

// slew moves both clocks, so the node sees no step.
func (n *testNode) slew(change time.Duration) {
	n.wallOffset, n.monotonicOffset = n.wallOffset+change, n.monotonicOffset+change
}

// newZonedCluster returns a running cluster with the given zone sizes, in that order.
func newZonedCluster(zoneSizes ...int) *testCluster {
	var zones []string
	for zone, size := range zoneSizes {
		zones = append(zones, strings.Fields(strings.Repeat(strconv.Itoa(zone)+" ", size))...)
	}
	c := newTestCluster(len(zones), 1)
	for index, zone := range zones {
		c.members[index].Zone = zone
	}
	c.run(time.Second)
	return c
}

func TestBriefErrorOfMostClocksIsIgnoredWhateverCameBefore(t *testing.T) {
	for name, prepare := range map[string]func(*testCluster){
		"one clock has drifted": func(c *testCluster) {
			c.nodes[0].slew(2 * time.Second)
			c.run(2 * checkInterval)
		},
		"one clock is wrong since its start": func(c *testCluster) {
			c.nodes[0].wallOffset = time.Hour
			c.nodes[0].restart()
			c.run(20 * time.Second)
		},
		"one clock is wrong since an earlier error": func(c *testCluster) {
			setWallOffsets(c.nodes[:2], time.Hour)
			c.run(3 * time.Second)
			c.nodes[1].wallOffset = 0
			c.run(70 * time.Second)
		},
		"one node has missed the correction of an earlier error": func(c *testCluster) {
			c.stepAll(time.Hour)
			c.run(3 * time.Second)
			c.nodes[0].partition = 1
			setWallOffsets(c.nodes[1:], 0)
			c.run(70 * time.Second)
			c.nodes[0].partition = 0
		},
		"another step is about to be followed": func(c *testCluster) {
			c.stepAll(2 * time.Second)
			c.run(holdoverDuration - 2*time.Second)
		},
		"one node restarts": func(c *testCluster) { c.nodes[0].restart() },
	} {
		for _, wrongCount := range []int{2, 3} {
			t.Run(name+"/"+strconv.Itoa(wrongCount), func(t *testing.T) {
				c := newZonedCluster(1, 1, 1)
				prepare(c)
				setWallOffsets(c.nodes[:wrongCount], time.Hour)
				c.runChecked(t, holdoverDuration-time.Second)
				require.NotContains(t, c.listUnverified(), 0)
				c.stepAll(0)
				c.runChecked(t, time.Second)
				require.Empty(t, c.listUnverified())
			})
		}
	}
}

func TestRestartedMajorityWaitsForTheHoldoverIfOneNodeHasAnotherTime(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	for _, node := range c.nodes[:2] {
		node.wallOffset = time.Hour
		node.restart()
	}
	c.runChecked(t, holdoverDuration-time.Second)
	c.run(2 * time.Second)
	require.Equal(t, []int{2}, c.listUnverified())
}

func TestMinorityOfWrongClocksIsNeverFollowed(t *testing.T) {
	for _, zoneSizes := range [][]int{{16, 16, 16}, {2, 2, 36}} {
		c := newZonedCluster(zoneSizes...)
		var wrong []*testNode
		for index, node := range c.nodes {
			if (zoneSizes[0] == 2 && index < 4) || (zoneSizes[0] == 16 && index%2 == 1 && index > 1) {
				wrong = append(wrong, node)
			}
		}
		setWallOffsets(wrong, time.Hour)
		c.runChecked(t, holdoverDuration+10*time.Second)
		require.Len(t, c.listUnverified(), len(wrong), zoneSizes)
		for _, node := range wrong {
			node.restart()
		}
		c.runChecked(t, 10*time.Second)
	}
}

func TestSmallZonesThatAreCutOffDoNotFollowTheirStep(t *testing.T) {
	c := newZonedCluster(2, 2, 36)
	for _, node := range c.nodes[:4] {
		node.wallOffset, node.partition = time.Hour, 1
	}
	c.runChecked(t, 2*holdoverDuration)
	require.Empty(t, c.listUnverified())
}

func TestDriftOfAMinorityEndsItsVerification(t *testing.T) {
	for _, zoneSizes := range [][]int{{2, 2, 36}, {2, 2, 1}} {
		c := newZonedCluster(zoneSizes...)
		c.nodes[len(c.nodes)-1].partition = 1
		drifting := c.nodes[:min(4, len(c.nodes)/2)]
		for _, node := range drifting {
			node.slew(3 * time.Second)
		}
		c.run(checkInterval + 2*answerTimeout)
		c.runChecked(t, time.Second)
	}
}

func TestAllNodesFollowAStepWithinOneRetry(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	for _, node := range c.nodes {
		node.wallOffset = time.Hour
		c.run(3 * time.Second)
	}
	for c.nodes[0].getError() == 0 && c.elapsed < 2*holdoverDuration {
		c.run(testTickInterval)
	}
	c.run(2 * queryInterval)
	for _, node := range c.nodes {
		require.Equal(t, time.Hour, node.getError())
	}
}

func TestMismatchedClockIsNotFollowedWhenItsPeersGoSilent(t *testing.T) {
	for _, zoneSizes := range [][]int{{1, 1}, {1, 1, 2}} {
		c := newZonedCluster(zoneSizes...)
		wrong := c.nodes[:len(c.nodes)/2]
		wrong[0].SetSoleVoter(len(wrong) == 1)
		setWallOffsets(wrong, time.Hour)
		c.runChecked(t, holdoverDuration+checkInterval)
		for _, node := range wrong {
			node.partition = 1
		}
		c.runChecked(t, holdoverDuration/2)
		for _, node := range wrong {
			node.wallOffset, node.partition = 0, 0
		}
		c.runChecked(t, time.Second)
		require.Empty(t, c.listUnverified())
	}
}

func TestSeriesOfSmallStepsIsOneStep(t *testing.T) {
	for _, step := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, -500 * time.Millisecond} {
		c := newZonedCluster(1, 1, 1)
		setWallOffsets(c.nodes[:1], -200*time.Millisecond)
		setWallOffsets(c.nodes[2:], 200*time.Millisecond)
		c.run(holdoverDuration)
		for range 40 {
			for _, node := range c.nodes {
				node.wallOffset += step
				c.run(queryInterval)
				require.True(t, node.Read().IsUnverified || node.getError().Abs() < 2*testMaxClockSkew, "%s after steps of %s", node.getError(), step)
			}
		}
		c.run(holdoverDuration + time.Second)
		require.Equal(t, 40*step, c.nodes[1].getError())
	}
}

func TestCommonDriftIsFollowed(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	for offset := time.Duration(0); offset < 5*time.Second; offset += 20 * time.Millisecond {
		c.stepAll(offset)
		c.run(time.Second)
		require.Equal(t, offset, c.nodes[0].getError())
	}
}

func TestOutvotedNodesKeepTheClusterTimeInAPartition(t *testing.T) {
	c := newZonedCluster(2, 2, 11)
	wrong := c.nodes[:4]
	setWallOffsets(wrong, time.Hour)
	for _, node := range wrong {
		node.restart()
	}
	c.runChecked(t, checkInterval)
	for _, node := range wrong {
		node.partition = 1
	}
	c.runChecked(t, holdoverDuration+checkInterval)
	require.Empty(t, c.listUnverified())
}

func TestStartedNodesRememberAMismatchOfTheirClock(t *testing.T) {
	for _, zoneSizes := range [][]int{{1, 1}, {1, 1, 1}} {
		c := newZonedCluster(zoneSizes...)
		setWallOffsets(c.nodes[1:], time.Hour)
		for _, node := range c.nodes[1:] {
			node.restart()
			node.SetSoleVoter(len(c.nodes) == 2)
		}
		c.runChecked(t, checkInterval)
		c.nodes[0].partition = 1
		c.runChecked(t, holdoverDuration/2)
		setWallOffsets(c.nodes, 0)
		c.nodes[0].partition = 0
		c.runChecked(t, checkInterval)
		require.Empty(t, c.listUnverified())
	}
}

func TestSmallStepAfterAPartitionDoesNotAddToTheErrorAtStart(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	c.run(time.Second)
	node := c.nodes[0]
	node.wallOffset = 600 * time.Millisecond
	node.restart()
	c.run(time.Second)
	node.partition = 1
	c.run(30 * time.Second)
	node.partition = 0
	for _, stepped := range c.nodes {
		stepped.wallOffset += 200 * time.Millisecond
	}
	c.run(checkInterval)
	require.Empty(t, c.listUnverified())
	require.Zero(t, node.Read().Correction, "the node is in a holdover")
}

func TestSlowNodeContradictsTheClockOfStartedNodes(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	c.run(time.Second)
	setWallOffsets(c.nodes[1:], time.Hour)
	for _, node := range c.nodes[1:] {
		node.restart()
	}
	c.nodes[0].partition = 1
	c.runChecked(t, 4*time.Second)
	c.nodes[0].partition = 0
	c.runChecked(t, holdoverDuration/2)
}

func TestDriftJustAfterAStartAtTheBoundIsNoStep(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	c.run(time.Second)
	node := c.nodes[0]
	node.wallOffset = testMaxClockSkew
	node.restart()
	c.run(100 * time.Millisecond)
	for range 100 {
		node.monotonicOffset -= testTickInterval / 100
		c.run(testTickInterval)
	}
	for _, restarted := range c.nodes[1:] {
		restarted.wallOffset = 100 * time.Millisecond
		restarted.restart()
	}
	c.run(2 * checkInterval)
	require.Empty(t, c.listUnverified())
}

func TestDriftFromTheOnlyAnsweringPeerEndsTheVerificationAtTheBound(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	c.run(time.Second)
	c.nodes[2].partition = 1
	drifting := c.nodes[0]
	for drifting.wallOffset > -1200*time.Millisecond {
		drifting.wallOffset -= testTickInterval / 50
		c.run(testTickInterval)
	}
	c.run(checkInterval)
	require.True(t, drifting.Read().IsUnverified)
}

func TestNodesWithAMismatchAcceptOnlyTheTimeThatCausedIt(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	c.run(time.Second)
	started := c.nodes[1:]
	setWallOffsets(c.nodes, time.Hour)
	for _, node := range started {
		node.restart()
	}
	c.runChecked(t, 2*time.Second)
	c.nodes[0].partition = 1
	setWallOffsets(started, time.Hour+time.Second)
	c.runChecked(t, 4*startTimeout)
	setWallOffsets(started, 0)
	c.runChecked(t, 2*startTimeout)
	require.Subset(t, []int{0}, c.listUnverified())
}

func TestTwoClocksThatDriftApartWithinTheBoundStayVerified(t *testing.T) {
	c := newZonedCluster(1, 1, 1)
	behind, ahead := c.nodes[0], c.nodes[1]
	c.nodes[2].partition, ahead.partition = 1, 2
	behind.wallOffset, ahead.wallOffset = -350*time.Millisecond, 350*time.Millisecond
	behind.monotonicOffset -= 450 * time.Millisecond
	ahead.monotonicOffset += 450 * time.Millisecond
	c.run(2 * checkInterval)
	ahead.partition = 0
	c.run(2 * checkInterval)
	require.Empty(t, c.listUnverified())
}
