package placement

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// stealPeriod is that of a node's average. A shorter contention would be over before a copy could help.
	stealPeriod = 2 * time.Minute
	// maxStealShare bounds the load that the other nodes take over, which is lost if the host's contention ends.
	maxStealShare = 0.5
	// The share follows the average in steps of stealStep, so that noise causes no move.
	stealStep = 1.0 / 8
)

// StealMeter measures how much of a node's capacity its host takes. Unlike a CapacityMeter it needs no congestion.
type StealMeter struct {
	stealUtilization, machineUtilization, share float64
	// measuredFor <= stealPeriod. Until they are equal the averages are plain means, so a new controller knows the shares within seconds.
	measuredFor time.Duration
}

// AddSample takes the metrics of the last elapsed, which may be nil.
func (m *StealMeter) AddSample(metrics *wire.NodeMetrics, elapsed time.Duration) {
	m.measuredFor = min(m.measuredFor+elapsed, stealPeriod)
	weight := min(1, float64(elapsed)/float64(max(m.measuredFor, 1)))
	machine := min(float64(metrics.GetMachineUtilization()), 1)
	m.stealUtilization += (min(max(float64(metrics.GetStealUtilization()), 0), machine) - m.stealUtilization) * weight
	m.machineUtilization += (machine - m.machineUtilization) * weight
	// The steal time of a mostly idle machine is only its time to wake up.
	if share := min(m.stealUtilization/max(m.machineUtilization, relievedUtilization), maxStealShare); math.Abs(share-m.share) >= stealStep {
		m.share = math.Round(share/stealStep) * stealStep
	} else if share < stealStep/4 {
		m.share = 0
	}
}

// GetShare returns the part of the demanded CPU time that the node has not received.
func (m *StealMeter) GetShare() float64 { return m.share }

// computeHostSpeed returns the mean share of their CPU time that the hosts leave to members.
func computeHostSpeed(members []*nodeLoad) float64 {
	speed := 1.0
	for _, node := range members {
		speed -= node.StealShare / float64(len(members))
	}
	return speed
}

// MeasureHostSpeed is computeHostSpeed for the shard's present nodes.
func MeasureHostSpeed(descriptor *wire.Descriptor, nodes map[keyspace.NodeID]MeasuredNode) float64 {
	speed := 1.0
	for _, replica := range descriptor.Replicas {
		speed -= nodes[replica.Node()].StealShare / float64(len(descriptor.Replicas))
	}
	return speed
}
