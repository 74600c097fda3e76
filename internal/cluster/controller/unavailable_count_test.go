package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
)

func (c *cluster) countUnavailableShards(now time.Time) uint64 {
	return c.getAssessment(nil, now).countAlertingShards()
}

func TestUnavailableCountOmitsALeadershipTransferUntilItsDeadline(t *testing.T) {
	const transferTimeout = leaderTransferReportCount * reporting.SteadyInterval
	for name, isIncremental := range map[string]bool{"complete reports": false, "incremental reports": true} {
		t.Run(name, func(t *testing.T) {
			plan := makePlan(t, 6, 1, 1, 1)
			c, reports := loadPlan(plan, 1), makeReports(plan)
			require.EqualValues(t, len(plan.Shards), c.countUnavailableShards(startTime))
			sendReports(t, c, startTime, reports...)
			leader := reports[1]
			stoppedID := leader.Serving[0].Route.Shard.ShardId
			leader.Serving = leader.Serving[1:]
			countAfterReports := func(elapsed time.Duration) uint64 {
				if isIncremental {
					leader.BaseSequence, leader.StoppedShardIds = leader.Sequence, []uint64{stoppedID}
				}
				sendReports(t, c, startTime.Add(elapsed), reports...)
				return c.countUnavailableShards(startTime.Add(elapsed))
			}
			require.Zero(t, countAfterReports(0))
			require.Zero(t, countAfterReports(transferTimeout-time.Millisecond))
			require.EqualValues(t, 1, countAfterReports(transferTimeout))
			require.EqualValues(t, len(plan.Shards), c.countUnavailableShards(startTime.Add(2*transferTimeout)), "no node is live")
		})
	}
}

// countEachSecond returns a digit for each second. One shard has a leader in the seconds in which pattern has an L.
func countEachSecond(t *testing.T, pattern string) (counts string) {
	plan := makePlan(t, 6, 1, 1, 1)
	c, reports := loadPlan(plan, 1), makeReports(plan)
	leader, served := reports[1], reports[1].Serving
	for second, state := range pattern {
		if leader.Serving = served[1:]; state == 'L' {
			leader.Serving = served
		}
		now := startTime.Add(time.Duration(second) * time.Second)
		sendReports(t, c, now, reports...)
		counts += fmt.Sprint(c.countUnavailableShards(now))
	}
	return counts
}

func TestShardThatLosesEachLeaderAtOnceIsCountedAsUnavailable(t *testing.T) {
	require.Equal(t,
		"0000000111111111111111111000000",
		countEachSecond(t, "L...L...L...L...L...LLLLLLL...L"))
}

func TestUnavailableCountOmitsShortLeadershipTransfersAndEndsWithASingleOutage(t *testing.T) {
	require.Equal(t,
		"000000000000000000001110",
		countEachSecond(t, "L.LL.LL.LLLLLLL........L"))
}
