package controller

// Request rates say where the load is, and utilization says whether that matters. Every action delays
// some requests, so the more capacity a node has left, the more imbalance it keeps.

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// busyUtilization is the most that three nodes can have if two of them are to carry the load.
	busyUtilization = 2.0 / 3
	// Busy nodes give up load down to relievedUtilization, or to the mean if that is more.
	relievedUtilization = 0.5
	// Other work on the cores makes a shard busy only if its nodes have over hotRateRatio times the mean rate.
	// All machines of a cluster can have as much, and moves between them would only add the work of the copies.
	hotRateRatio = 4.0 / 3
	// A node whose median write takes writeLatencyLimit is fully utilized, whatever resource it lacks.
	writeLatencyLimit = 20 * time.Millisecond
	// minRateTolerance is above the error of comparing reports from different moments.
	minRateTolerance = 0.08
	// A load that has lasted some time is expected to last as long again. A copy is therefore worth starting once the load has lasted
	// as long as the copy takes at copyBytesPerSecond. Nodes that can still serve it also wait for their unused share of headroomDelay.
	headroomDelay      = time.Minute
	copyBytesPerSecond = 16 << 20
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

// replicaSetLoad describes the nodes of one shard.
type replicaSetLoad struct {
	// isBusy follows from the mean utilization of those that may lead, which a transfer leaves the same.
	isBusy bool
	// highestUtilization counts all work on the cores.
	highestUtilization float64
	// isOverloaded is set while one of them refuses requests.
	isOverloaded bool
	// relievedRate is the mean rate at which busy nodes would have relievedUtilization.
	relievedRate float64
}

func (l replicaSetLoad) hasBusyNode() bool { return l.highestUtilization >= busyUtilization }

// measureReplicaSet takes the cluster's mean rate for each node.
func measureReplicaSet(descriptor *wire.Descriptor, nodes map[keyspace.NodeID]*nodeEntry, clusterRate float64) (load replicaSetLoad) {
	var mean utilization
	var meanRate, nodeCount, healthyCount float64
	for _, replica := range descriptor.Replicas {
		if node := nodes[replica.Node()]; node != nil {
			metrics := node.report.GetMetrics()
			if metrics.GetDegradation() == nil {
				healthyCount++
				mean.addSample(node.utilization, 1/healthyCount)
			}
			nodeCount++
			meanRate += (float64(metrics.GetOperationRate()-metrics.GetOverloadedRate()) - meanRate) / nodeCount
			load.highestUtilization = max(load.highestUtilization, node.utilization.machine)
			load.isOverloaded = load.isOverloaded || metrics.GetOverloadedRate() > 0
		}
	}
	share := mean.process
	if meanRate > hotRateRatio*clusterRate {
		share = mean.machine
	}
	if load.isBusy = share >= busyUtilization; load.isBusy {
		load.relievedRate = meanRate * relievedUtilization / share
	}
	return load
}

// isWorthMoving reports whether the shard's load justifies a copy of all its replicas.
func (s *shardView) isWorthMoving() bool {
	return s.busyFor.Seconds()-(1-s.nodes.highestUtilization)*headroomDelay.Seconds() > float64(s.load.sizeBytes)*float64(len(s.members))/copyBytesPerSecond
}

// getRateTolerance returns how far from meanRate the node's load may be. The last term exceeds the noise of random arrivals.
func (n *nodeView) getRateTolerance(meanRate float64) float64 {
	return max((1-n.utilization)/3*meanRate, minRateTolerance*meanRate, 2.5*math.Sqrt(meanRate))
}
