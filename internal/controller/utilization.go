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
	// Other work on the cores makes a shard busy only if its nodes have over hotRateRatio times the mean rate.
	// All machines of a cluster can have as much, and moves between them would only add the work of the copies.
	hotRateRatio = 4.0 / 3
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

// utilization has 0 <= process <= machine <= 1. machine also counts the other work on the node's cores.
type utilization struct{ process, machine float64 }

func (u *utilization) addSample(sample utilization, weight float64) {
	u.process += (sample.process - u.process) * weight
	u.machine += (sample.machine - u.machine) * weight
}

// estimateUtilization accepts nil metrics.
//
// Background work and small batches use whatever CPU time requests leave. So on a node with writes,
// CPU time counts only as far as their p99 confirms it: up to busyUtilization at half of writeLatencyLimit.
func estimateUtilization(metrics *wire.NodeMetrics) utilization {
	var writes bucketRates
	writes.add(metrics.GetWriteRates())
	limit, median, p99 := float32(writeLatencyLimit.Milliseconds()), writes.estimateQuantile(0.5), writes.estimateQuantile(0.99)
	confirmShare := func(cpuShare float32) float64 {
		if p99 > 0 {
			cpuShare = min(cpuShare, 2*busyUtilization*p99/limit)
		}
		return float64(min(1, max(cpuShare, median/limit)))
	}
	process := confirmShare(metrics.GetCpuUtilization())
	return utilization{process: process, machine: max(process, confirmShare(metrics.GetMachineUtilization()))}
}

// observeUtilization judges whether shard is busy by the mean over its replicas, which a change of leaders, as from a degraded node, leaves the same.
func (c *cluster) observeUtilization(shard *shardEntry, now time.Time) {
	var total, machineTotal, totalRate, highest float64
	shard.isOverloaded = false
	for _, replica := range shard.route.Shard.Replicas {
		if node := c.nodesByID[replica.Node()]; node != nil {
			total, highest = total+node.utilization.process, max(highest, node.utilization.machine)
			machineTotal += node.utilization.machine
			totalRate += float64(node.report.GetMetrics().GetOperationRate())
			shard.isOverloaded = shard.isOverloaded || node.report.GetMetrics().GetOverloadedRate() > 0
		}
	}
	replicaCount := float64(len(shard.route.Shard.Replicas))
	if totalRate > hotRateRatio*c.meanRate*replicaCount {
		total = machineTotal
	}
	shard.busySince = cmp.Or(shard.busySince, now)
	if total < busyUtilization*replicaCount {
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
