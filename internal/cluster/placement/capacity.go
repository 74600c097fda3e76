package placement

import (
	"cmp"
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

// Balancing gives each node load in proportion to its speed. Load is in requests a second, weighted by their cost to the node.
// Speed is a node's capacity as a share of a typical node's. Requests divided by CPU time do not measure it, because a busier node
// makes larger batches. So only a node that is running out of idle time is measured, and every other is assumed to be typical.
// See journal/decisions/placement-by-capacity.md.

const (
	// Each replica has replicaShare of a shard's rate as load, and its leader has leaderShare more. The sum for three replicas is 1.
	replicaShare, leaderShare = 0.2, 0.4
	// busyUtilization is the most that three nodes can have if two of them are to carry the load.
	busyUtilization = 2.0 / 3
	// A node whose median write takes writeLatencyLimit is fully utilized, whatever resource it lacks.
	writeLatencyLimit = 20 * time.Millisecond
	// Utilization averages over utilizationPeriod. The measurement of a speed averages over speedPeriod.
	utilizationPeriod, speedPeriod = time.Second, 4 * time.Second
	// A busy node is slow while its headroom is under slowHeadroomRatio of a typical node's.
	slowHeadroomRatio = 0.75
	// minHeadroom is that of a saturated node. It keeps noise from ranking nodes that are all nearly saturated.
	minHeadroom = 0.05
	// A speed is at least minSpeed. It doubles in each speedDoublingTime in which the node is not slow.
	minSpeed          = 1.0 / 8
	speedDoublingTime = 2 * time.Minute
)

// NodeMeter estimates the utilization and the speed of one node. The zero value describes an idle node of typical speed.
type NodeMeter struct {
	// 0 <= processUtilization <= utilization <= 1. utilization also counts the other work on the node's cores.
	processUtilization, utilization float64
	// slowdown is 1 - speed.
	slowdown float64
	// averageLoad and averageUtilization are over speedPeriod.
	averageLoad, averageUtilization float64
	sample                          NodeSample
}

// NodeSample is the present state of a live node.
type NodeSample struct {
	// Metrics may be nil.
	Metrics *wire.NodeMetrics
	// LeaderRate and ReplicaRate sum the rates of the shards in which the node leads, and votes.
	LeaderRate, ReplicaRate float64
	// IsCopying is set while the node fills or catches up. Its utilization then says nothing about its speed.
	IsCopying bool
}

func computeLoad(leaderRate, replicaRate float64) float64 {
	return leaderShare*leaderRate + replicaShare*replicaRate
}

// GetSpeed returns a value from minSpeed to 1.
func (m *NodeMeter) GetSpeed() float64 { return 1 - m.slowdown }

// GetProcessUtilization returns a value from 0 to 1.
func (m *NodeMeter) GetProcessUtilization() float64 { return m.processUtilization }

// SetSample takes the input of the next UpdateMeters.
func (m *NodeMeter) SetSample(sample NodeSample) { m.sample = sample }

// UpdateMeters advances the meters of all live nodes by elapsed.
func UpdateMeters(meters []*NodeMeter, elapsed time.Duration) {
	var clusterWrites reporting.BucketRates
	for _, meter := range meters {
		clusterWrites.Add(meter.sample.Metrics.GetWriteRates())
	}
	clusterP99 := clusterWrites.EstimateQuantile(0.99)
	// The typical node is the one that the average request meets.
	var totalLoad, typicalLoad, typicalUtilization float64
	for _, meter := range meters {
		meter.updateAverages(clusterP99, elapsed)
		totalLoad += meter.averageLoad
		typicalLoad += meter.averageLoad * meter.averageLoad
		typicalUtilization += meter.averageLoad * meter.averageUtilization
	}
	// A cluster without requests has no typical node, and so no slow one.
	totalLoad = max(totalLoad, 1)
	for _, meter := range meters {
		meter.updateSpeed(typicalLoad/totalLoad, typicalUtilization/totalLoad, elapsed)
	}
}

func (m *NodeMeter) updateAverages(clusterP99 float32, elapsed time.Duration) {
	addSample := func(average *float64, sample float64, period time.Duration) {
		*average += (sample - *average) * min(1, float64(elapsed)/float64(period))
	}
	process, machine, latency := estimateUtilization(m.sample.Metrics, clusterP99)
	addSample(&m.processUtilization, max(process, latency), utilizationPeriod)
	addSample(&m.utilization, max(machine, latency), utilizationPeriod)
	// Slow writes may be the fault of the followers, so they lower no speed.
	addSample(&m.averageUtilization, machine, speedPeriod)
	addSample(&m.averageLoad, computeLoad(m.sample.LeaderRate, m.sample.ReplicaRate), speedPeriod)
}

// updateSpeed lowers the speed of a slow node to the share of typicalLoad at which it would no longer be slow.
func (m *NodeMeter) updateSpeed(typicalLoad, typicalUtilization float64, elapsed time.Duration) {
	speed := m.GetSpeed() * math.Exp2(float64(elapsed)/float64(speedDoublingTime))
	if typicalLoad >= DefaultBusyRate/2 && !m.sample.IsCopying {
		// More load than typical explains as much more utilization.
		loadShare := m.averageLoad / typicalLoad
		headroom := 1 + minHeadroom - m.averageUtilization/max(1, loadShare)
		if limit := min(slowHeadroomRatio*(1+minHeadroom-typicalUtilization), 1+minHeadroom-busyUtilization); headroom < limit {
			speed = min(speed, min(1, loadShare)*headroom/limit)
		}
	}
	m.slowdown = 1 - min(1, max(minSpeed, speed))
}

// estimateUtilization accepts nil metrics. clusterP99 is that of all nodes' writes, in milliseconds.
//
// Background work and small batches use whatever CPU time requests leave. So CPU time counts only as far as the p99 of
// the node's writes confirms it: up to busyUtilization at half of writeLatencyLimit. For the other work on the cores
// of a node that leads no write, clusterP99 stands in.
func estimateUtilization(metrics *wire.NodeMetrics, clusterP99 float32) (process, machine, latency float64) {
	var writes reporting.BucketRates
	writes.Add(metrics.GetWriteRates())
	limit, median, p99 := float32(writeLatencyLimit.Milliseconds()), writes.EstimateQuantile(0.5), writes.EstimateQuantile(0.99)
	confirmShare := func(cpuShare, p99 float32) float64 {
		if p99 > 0 {
			cpuShare = min(cpuShare, 2*busyUtilization*p99/limit)
		}
		return float64(min(1, cpuShare))
	}
	process = confirmShare(metrics.GetCpuUtilization(), p99)
	return process, max(process, confirmShare(metrics.GetMachineUtilization(), cmp.Or(p99, clusterP99))), float64(min(1, median/limit))
}
