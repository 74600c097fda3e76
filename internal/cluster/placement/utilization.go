package placement

import (
	"math"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// busyUtilization is the most that three nodes can have if two of them are to carry the load.
	busyUtilization = 2.0 / 3
	// Busy nodes give up load down to relievedUtilization, or to the mean if that is more.
	relievedUtilization = 0.5
	// Other work on the cores makes a shard busy only if its nodes have over excessRateRatio times the mean rate.
	// All machines of a cluster can have as much, and moves between them would only add the work of the copies.
	excessRateRatio = 9.0 / 8
	// A leader with hotRateRatio times its share splits a shard without waiting for a steady key.
	hotRateRatio = 4.0 / 3
	// The latency limit is writeLatencyLimit, or latencyLimitRatio times the lower quartile of the nodes' median writes if that is more.
	writeLatencyLimit = 20 * time.Millisecond
	latencyLimitRatio = 3
	// minRateTolerance is above the error of comparing reports from different moments.
	minRateTolerance = 0.08
	// A load that has lasted some time is expected to last as long again. A copy is therefore worth starting once the load has lasted
	// as long as the copy takes at copyBytesPerSecond. Nodes that can still serve it also wait for their unused share of headroomDelay.
	// That wait falls with the square of their excess rate: a node batches more under load, so it is about as utilized at three times the mean.
	headroomDelay      = time.Minute
	copyBytesPerSecond = 64 << 20
)

// Utilization has 0 <= process <= machine <= 1. machine also counts the other work on the node's cores.
type Utilization struct{ Process, machine float64 }

// AddSample moves the average toward sample by weight, which is from 0 to 1.
func (u *Utilization) AddSample(sample Utilization, weight float64) {
	u.Process += (sample.Process - u.Process) * weight
	u.machine += (sample.machine - u.machine) * weight
}

// ComputeLatencyLimit returns the median write latency at which a node is fully utilized, whatever resource it lacks. It takes the metrics
// of the live nodes. Where the network or the load makes all of them slow, only one that is far slower than the fast ones has load to give them.
func ComputeLatencyLimit(nodes []*wire.NodeMetrics) time.Duration {
	var medians []time.Duration
	for _, metrics := range nodes {
		if metrics.GetDegradation() == nil {
			medians = append(medians, estimateWriteLatency(metrics, 0.5))
		}
	}
	if len(medians) == 0 {
		return writeLatencyLimit
	}
	slices.Sort(medians)
	return max(writeLatencyLimit, latencyLimitRatio*medians[(len(medians)-1)/4])
}

func estimateWriteLatency(metrics *wire.NodeMetrics, quantile float32) time.Duration {
	var writes reporting.BucketRates
	writes.Add(metrics.GetWriteRates())
	return time.Duration(writes.EstimateQuantile(quantile) * float32(time.Millisecond))
}

// IsCongested reports whether the node's requests queue. That of a degraded node says nothing about the load that it can lead.
func IsCongested(metrics *wire.NodeMetrics, latencyLimit time.Duration) bool {
	return metrics.GetDegradation() == nil && estimateWriteLatency(metrics, 0.5) >= latencyLimit
}

// EstimateUtilization accepts nil metrics. latencyLimit is from ComputeLatencyLimit.
//
// Background work and small batches use whatever CPU time requests leave. So on a node with writes,
// CPU time counts only as far as their p99 confirms it: up to busyUtilization at half of writeLatencyLimit.
func EstimateUtilization(metrics *wire.NodeMetrics, latencyLimit time.Duration) Utilization {
	median, p99 := float32(estimateWriteLatency(metrics, 0.5)), float32(estimateWriteLatency(metrics, 0.99))
	confirmShare := func(cpuShare float32) float64 {
		if p99 > 0 {
			cpuShare = min(cpuShare, 2*busyUtilization*p99/float32(writeLatencyLimit))
		}
		return float64(min(1, max(cpuShare, median/float32(latencyLimit))))
	}
	process := confirmShare(metrics.GetCpuUtilization())
	return Utilization{Process: process, machine: max(process, confirmShare(metrics.GetMachineUtilization()))}
}

// ReplicaSetLoad describes the nodes of one shard.
type ReplicaSetLoad struct {
	// IsBusy follows from the mean utilization of those that may lead, which a transfer leaves the same.
	IsBusy bool
	// highestUtilization counts all work on the cores.
	highestUtilization float64
	// IsOverloaded is set while one of them refuses requests.
	IsOverloaded bool
	// relievedRate is the mean rate at which busy nodes would have relievedUtilization.
	relievedRate float64
	// excessRatio is their mean rate over that of the cluster.
	excessRatio float64
}

// HasBusyNode reports whether any of the nodes is busy.
func (l ReplicaSetLoad) HasBusyNode() bool { return l.highestUtilization >= busyUtilization }

// MeasuredNode holds the last metrics of a node, which may be nil, and the average of its utilization.
type MeasuredNode struct {
	Metrics     *wire.NodeMetrics
	Utilization Utilization
}

// MeasureReplicaSet takes the cluster's mean rate for each node. A learner takes no load, so adding one must not make the shard look relieved.
func MeasureReplicaSet(descriptor *wire.Descriptor, nodes map[keyspace.NodeID]MeasuredNode, clusterRate float64) (load ReplicaSetLoad) {
	var mean, healthyMean Utilization
	var meanRate, nodeCount, healthyCount float64
	for _, replica := range descriptor.Replicas {
		if node, isMeasured := nodes[replica.Node()]; isMeasured && replica.Role != wire.Role_ROLE_LEARNER {
			metrics := node.Metrics
			if metrics.GetDegradation() == nil {
				healthyCount++
				healthyMean.AddSample(node.Utilization, 1/healthyCount)
			}
			nodeCount++
			mean.AddSample(node.Utilization, 1/nodeCount)
			meanRate += (float64(metrics.GetOperationRate()-metrics.GetOverloadedRate()) - meanRate) / nodeCount
			load.highestUtilization = max(load.highestUtilization, node.Utilization.machine)
			load.IsOverloaded = load.IsOverloaded || metrics.GetOverloadedRate() > 0
		}
	}
	if healthyCount > 0 { // An overload can degrade all nodes.
		mean = healthyMean
	}
	share := mean.Process
	if load.excessRatio = meanRate / max(clusterRate, 1); load.excessRatio > excessRateRatio {
		share = mean.machine
	}
	if load.IsBusy = share >= busyUtilization; load.IsBusy {
		load.relievedRate = meanRate * relievedUtilization / share
	}
	return load
}

// isWorthMoving reports whether the shard's load justifies a copy of all its replicas.
func (s *ShardView) isWorthMoving() bool {
	excessRatio := max(1, s.Nodes.excessRatio)
	return s.BusyFor.Seconds()-(1-s.Nodes.highestUtilization)*headroomDelay.Seconds()/(excessRatio*excessRatio) > float64(s.Load.SizeBytes)*float64(len(s.members))/copyBytesPerSecond
}

// getRateTolerance returns how far from meanRate the node's load may be. The last term exceeds the noise of random arrivals.
func (n *NodeView) getRateTolerance(meanRate float64) float64 {
	return max((1-n.Utilization)/3*meanRate, minRateTolerance*meanRate, 2.5*math.Sqrt(meanRate))
}
