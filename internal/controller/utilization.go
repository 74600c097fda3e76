package controller

// Request rates say where the load is, and utilization says whether that matters. Every action delays
// some requests, so the more capacity a node has left, the more imbalance it keeps.

import (
	"cmp"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// busyUtilization is the most that three nodes can have if two of them are to carry the load.
	busyUtilization = 2.0 / 3
	// A node whose median write takes writeLatencyLimit is fully utilized, whatever resource it lacks.
	writeLatencyLimit = 20 * time.Millisecond
	// A burst that straddles two measurements raises a rate once after its jump.
	minLastingRises = 2
	// minRateTolerance is above the error of comparing reports from different moments.
	minRateTolerance = 0.08
	// A load that has lasted some time is expected to last as long again. A copy is therefore worth starting once the
	// load has lasted as long as the copy takes on busy nodes: copySetupTime, plus its size at copyBytesPerSecond.
	copySetupTime      = 3 * time.Second
	copyBytesPerSecond = 16 << 20
	// A key must divide a shard's requests in two consecutive measurements on a node that is busy, and otherwise for
	// steadySplitKeyDelay, which a load that moves through the key space does not reach.
	busySplitKeyDelay   = measureInterval / 2
	steadySplitKeyDelay = 20 * time.Second
)

// estimateUtilization returns a value from 0 to 1. metrics may be nil.
//
// Background work and small batches use whatever CPU time requests leave. So on a node with writes,
// CPU time counts only as far as their p99 confirms it: up to busyUtilization at half of writeLatencyLimit.
func estimateUtilization(metrics *wire.NodeMetrics) float64 {
	var writes bucketRates
	writes.add(metrics.GetWriteRates())
	utilization, limit := metrics.GetCpuUtilization(), float32(writeLatencyLimit.Milliseconds())
	if p99 := writes.estimateQuantile(0.99); p99 > 0 {
		utilization = min(utilization, 2*busyUtilization*p99/limit)
	}
	return float64(min(1, max(utilization, writes.estimateQuantile(0.5)/limit)))
}

// observeUtilization judges whether shard is busy by the mean over its replicas, which a change of leaders, as from a degraded node, leaves the same.
func (c *cluster) observeUtilization(shard *shardEntry, now time.Time) {
	var total, highest float64
	shard.isOverloaded = false
	for _, replica := range shard.route.Shard.Replicas {
		if node := c.nodesByID[replica.Node()]; node != nil {
			total, highest = total+node.utilization, max(highest, node.utilization)
			shard.isOverloaded = shard.isOverloaded || node.report.GetMetrics().GetOverloadedRate() > 0
		}
	}
	shard.busySince = cmp.Or(shard.busySince, now)
	if total < busyUtilization*float64(len(shard.route.Shard.Replicas)) {
		shard.busySince = time.Time{}
	}
	if shard.isOverloaded || (highest >= busyUtilization && shard.riseCount >= minLastingRises) {
		shard.burstUntil = time.Time{}
	}
}

func getSplitKeyDelay(utilization float64) time.Duration {
	if utilization >= busyUtilization {
		return busySplitKeyDelay
	}
	return steadySplitKeyDelay
}

// isWorthMoving reports whether the shard's load justifies a copy of all its replicas.
func (s *shardView) isWorthMoving() bool {
	return (s.busyFor - copySetupTime).Seconds() >= float64(s.load.sizeBytes)*float64(len(s.members))/copyBytesPerSecond
}

// getRateTolerance returns how far from meanRate the node's load may be. The last term exceeds the noise of random arrivals.
func (n *nodeView) getRateTolerance(meanRate float64) float64 {
	return max((1-n.utilization)/3*meanRate, minRateTolerance*meanRate, 2.5*math.Sqrt(meanRate))
}
