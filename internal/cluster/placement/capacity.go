package placement

import (
	"math"
	"slices"
	"time"
)

const (
	// congestionDelay exceeds the interval of one measurement, so that a single pause of a node sets no capacity.
	congestionDelay = 1500 * time.Millisecond
	// capacityShare is the part of the rate that a congested node serves, and is expected to sustain.
	capacityShare = 0.75
	// Balancing fills a node to refillShare of its capacity, or the noise of the rates would make relieveLeader undo it.
	refillShare = 0.85
	// minSpeed bounds the load that a replica set loses through a measurement during a stall.
	minSpeed = 0.25
	// A capacity doubles in capacityDoublingTime, in steps of capacityStep, because the cause of a congestion may end. It expires after capacityLifetime.
	capacityDoublingTime = 4 * time.Minute
	capacityStep         = 30 * time.Second
	capacityLifetime     = 2 * capacityDoublingTime
)

// CapacityMeter learns from a node's congestion how much load it can lead. A node that has not been congested has no known capacity.
//
// The unit is the cluster's mean rate for each node, so a capacity from a load of writes also applies to a later load of reads.
type CapacityMeter struct {
	// The node has been congested for congestedFor since the last estimate, and has served at most servedLoad meanwhile.
	congestedFor time.Duration
	servedLoad   float64
	capacity     float64
	estimatedAt  time.Time
}

// ObserveCongestion adds elapsed to a congestion, in which the node serves servedLoad.
func (m *CapacityMeter) ObserveCongestion(servedLoad float64, elapsed time.Duration, now time.Time) {
	m.congestedFor, m.servedLoad = m.congestedFor+elapsed, max(m.servedLoad, servedLoad)
	if m.congestedFor >= congestionDelay {
		*m = CapacityMeter{capacity: capacityShare * m.servedLoad, estimatedAt: now}
	}
}

// EndCongestion keeps the capacity.
func (m *CapacityMeter) EndCongestion() { m.congestedFor, m.servedLoad = 0, 0 }

// GetCapacity returns 0 if the capacity is unknown.
func (m *CapacityMeter) GetCapacity(now time.Time) float64 {
	age := now.Sub(m.estimatedAt)
	if age >= capacityLifetime {
		return 0
	}
	return m.capacity * math.Exp2(float64(age.Truncate(capacityStep))/float64(capacityDoublingTime))
}

// computeSpeed returns the part of the mean load that a set of nodes can serve, from minSpeed to 1.
// One member with an unknown capacity may be able to lead all of it. A degraded member leads nothing.
func computeSpeed(members []*nodeLoad) float64 {
	var total float64
	for _, node := range members {
		if !node.IsDegraded {
			if node.Capacity == 0 {
				return 1
			}
			total += node.Capacity
		}
	}
	if total == 0 {
		return 1
	}
	return min(max(total/float64(len(members)), minSpeed), 1)
}

// computeCapacityShare returns the part of its capacity that node would use after it has taken addedRate, or 0 if that capacity is unknown.
func (p *planner) computeCapacityShare(node *nodeLoad, addedRate float64) float64 {
	if node.Capacity == 0 {
		return 0
	}
	return (node.leaderRate + addedRate) / max(node.Capacity*p.meanRate, p.Policy.GetLowLoadRate())
}

func (p *planner) hasCapacity(node *nodeLoad, addedRate float64) bool {
	return p.computeCapacityShare(node, addedRate) <= refillShare
}

// relieveLeader plans a transfer from a busy node that leads more than its capacity, and reports whether there was one. It ignores the
// cooldown, because the leadership cannot return. A target may exceed its own capacity only by far less than source does.
func (p *planner) relieveLeader(source *nodeLoad) bool {
	sourceShare := p.computeCapacityShare(source, 0)
	if sourceShare <= 1 || source.Utilization <= relievedUtilization {
		return false
	}
	excessRate := source.leaderRate * (1 - 1/sourceShare)
	var bestShard *ShardView
	var bestTarget *nodeLoad
	var bestRank [2]float64
	for _, shard := range source.shards {
		if !shard.IsReady || shard.Leader != source.ID || shard.IsCatalog() || shard.Load.Rate < minRateTolerance*source.leaderRate || p.isTooHotForAnyNode(shard) {
			continue
		}
		for _, target := range shard.members {
			if target == source || !target.acceptsLeaderships() || shard.wasRefusedBy(target) ||
				p.computeCapacityShare(target, shard.Load.Rate) > max(1, capacityShare*sourceShare) {
				continue
			}
			if rank := [2]float64{math.Abs(shard.Load.Rate - excessRate), target.leaderRate}; bestShard == nil || slices.Compare(rank[:], bestRank[:]) < 0 {
				bestShard, bestTarget, bestRank = shard, target, rank
			}
		}
	}
	if bestShard != nil {
		p.rebalanceLeader(bestShard, bestTarget, "capacity")
	}
	return bestShard != nil
}
