package controller

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/cluster/status"
	"github.com/driftproof/driftproof/internal/wire"
)

// The interval between the controller's own polls grows by these for each node or shard, up to maxPollInterval.
const pollIntervalPerNode, pollIntervalPerShard, maxPollInterval = 4 * reporting.Spacing, time.Millisecond, 15 * time.Second

// shardAssessment is the only source of the counts of shards, for the status, the metrics and the history. It is immutable.
type shardAssessment struct {
	// unavailableCount includes each gap in the directory. It omits handoverCount, the shards in a planned split or transfer.
	unavailableCount, handoverCount, underReplicatedCount uint64
	// flappingCount counts the shards that serve now, but keep losing their leaders.
	flappingCount uint64
	// unavailable has the first unavailable shards, and hot the serving ones with the highest request rates.
	unavailable, hot []*wire.ShardSummary
	leaderCounts     map[uint64]uint64
}

// assessShards counts a shard as unavailable, and a replica as missing, unless found shows otherwise. It requires c.mutex.
func (c *cluster) assessShards(found *replicationPoll, now time.Time) *shardAssessment {
	result := &shardAssessment{unavailableCount: uint64(c.shards.countGaps()), leaderCounts: map[uint64]uint64{}}
	var active []*shardEntry
	for _, shard := range c.shards {
		if c.isUnderReplicated(shard, found, now) {
			result.underReplicatedCount++
		}
		leader := c.findServingLeader(shard, found, now)
		hasOutage := shard.outage.isUnavailable(leader != 0, now, c.getLeaderTransferTimeout())
		switch {
		case leader != 0:
			if result.leaderCounts[leader]++; hasOutage {
				result.flappingCount++
			}
			if shard.load.Rate > 0 {
				active = append(active, shard)
			}
		// Two leaders report independently, so the reports alone show any leadership transfer as a period without a leader.
		case min(now.Sub(shard.splitAt), now.Sub(shard.transferredAt)) < c.getFirstReportsTimeout() || (found == nil && !hasOutage):
			result.handoverCount++
		default:
			if result.unavailableCount++; len(result.unavailable) < maxListedShards {
				result.unavailable = append(result.unavailable, shard.summarize())
			}
		}
	}
	slices.SortFunc(active, func(a, b *shardEntry) int { return cmp.Compare(b.load.Rate, a.load.Rate) })
	for _, shard := range active[:min(len(active), maxListedShards)] {
		result.hot = append(result.hot, shard.summarize())
	}
	return result
}

// getAssessment is assessShards for a caller that does not hold the mutex.
func (c *cluster) getAssessment(found *replicationPoll, now time.Time) *shardAssessment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.assessShards(found, now)
}

// countAlertingShards includes the flapping shards, so that an alert keeps firing between their outages.
func (a *shardAssessment) countAlertingShards() uint64 { return a.unavailableCount + a.flappingCount }

func (c *cluster) getPollInterval() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	interval := max(time.Duration(c.nodeCount)*pollIntervalPerNode, time.Duration(len(c.shards))*pollIntervalPerShard)
	return min(max(interval, status.SampleInterval), maxPollInterval)
}

// runShardPolls keeps s.assessment current until ctx is done. The reports alone show no stalled disk and no lagging voter.
func (s *termState) runShardPolls(ctx context.Context) {
	for runtime := s.config.Runtime; ; {
		interval := reporting.BusyInterval
		if !s.cluster.isAwaitingReports(runtime.Now()) {
			if found := s.pollReplication(ctx, s.cluster.listLiveNodes(runtime.Now())); ctx.Err() == nil {
				s.assessment.Store(s.cluster.getAssessment(found, runtime.Now()))
			}
			interval = s.cluster.getPollInterval()
		}
		if runtime.WaitForTick(ctx, interval) != nil {
			return
		}
	}
}

// CountShards returns the counts of the last poll, or before the first those of the reports.
// isActive is false unless this controller has taken over the catalog.
func (c *Controller) CountShards() (unavailableCount, underReplicatedCount uint64, isActive bool) {
	current := c.current.Load()
	if current == nil {
		return 0, 0, false
	}
	assessment := current.assessment.Load()
	if assessment == nil {
		assessment = current.cluster.getAssessment(nil, c.config.Runtime.Now())
	}
	return assessment.countAlertingShards(), assessment.underReplicatedCount, true
}
