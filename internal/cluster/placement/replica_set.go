package placement

import (
	"math"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// Busy nodes give up load down to relievedUtilization, or to the mean if that is more.
	relievedUtilization = 0.5
	// minRateTolerance is above the error of comparing reports from different moments.
	minRateTolerance = 0.08
	// minMoveTolerance is lower, because a replica set's rate is the mean of three nodes.
	minMoveTolerance = 0.06
	// A load that has lasted some time is expected to last as long again. A copy is therefore worth starting once the load has lasted
	// as long as the copy takes at copyBytesPerSecond. Nodes that can still serve it also wait for their unused share of headroomDelay.
	headroomDelay      = time.Minute
	copyBytesPerSecond = 16 << 20
)

// speedSum gives the speed of a replica set: the rate that it serves with its leaderships spread as well as possible,
// as a share of what typical nodes would. The slowest node limits that, because it has to follow every shard.
type speedSum struct{ total, count, highestCost float64 }

func (s *speedSum) add(speed float64) {
	s.total, s.count, s.highestCost = s.total+speed, s.count+1, max(s.highestCost, 1/speed)
}

func (s speedSum) getSpeed() float64 {
	if s.count == 0 {
		return 1
	}
	return min(s.total/s.count, 1/(s.highestCost*(1-leaderShare)))
}

// ReplicaSetLoad describes the nodes of one shard.
type ReplicaSetLoad struct {
	// IsBusy follows from the utilization that leader transfers cannot lower: the mean of the nodes that may lead, or what one has as a follower.
	IsBusy             bool
	highestUtilization float64
	// IsOverloaded is set while one of them refuses requests.
	IsOverloaded bool
	// relievedRate is the mean leader rate at which busy nodes would have relievedUtilization.
	relievedRate float64
}

// HasBusyNode reports whether any of the nodes is busy.
func (l ReplicaSetLoad) HasBusyNode() bool { return l.highestUtilization >= busyUtilization }

// MeasureReplicaSet ignores a learner. It takes no load, so adding one must not make the shard look relieved.
func MeasureReplicaSet(descriptor *wire.Descriptor, meters map[keyspace.NodeID]*NodeMeter) (load ReplicaSetLoad) {
	var meanUtilization, followerUtilization, healthyCount, voterCount, totalRate float64
	for _, replica := range descriptor.Replicas {
		meter := meters[replica.Node()]
		if meter == nil || replica.Role == wire.Role_ROLE_LEARNER {
			continue
		}
		sample := &meter.sample
		if sample.Metrics.GetDegradation() == nil {
			healthyCount++
			meanUtilization += (meter.utilization - meanUtilization) / healthyCount
		}
		if !sample.IsCopying {
			followerShare := computeLoad(0, sample.ReplicaRate) / max(computeLoad(sample.LeaderRate, sample.ReplicaRate), 1)
			followerUtilization = max(followerUtilization, followerShare*meter.utilization)
		}
		voterCount++
		totalRate += sample.LeaderRate
		load.highestUtilization = max(load.highestUtilization, meter.utilization)
		load.IsOverloaded = load.IsOverloaded || sample.Metrics.GetOverloadedRate() > 0
	}
	if utilization := max(meanUtilization, followerUtilization); utilization >= busyUtilization {
		load.IsBusy, load.relievedRate = true, totalRate/voterCount*relievedUtilization/utilization
	}
	return load
}

// isWorthMoving reports whether the shard's load justifies a copy of all its replicas.
func (s *ShardView) isWorthMoving() bool {
	return s.BusyFor.Seconds()-(1-s.Nodes.highestUtilization)*headroomDelay.Seconds() > float64(s.Load.SizeBytes)*float64(len(s.members))/copyBytesPerSecond
}

// getRateTolerance returns how far from meanRate the node's rate may be. The last term exceeds the noise of random arrivals.
func (n *NodeView) getRateTolerance(meanRate float64) float64 {
	return max((1-n.Utilization)/3*meanRate, minRateTolerance*meanRate, 2.5*math.Sqrt(meanRate))
}

// getMoveTolerance is getRateTolerance for the node's total of metricRate. A copy costs more than a transfer, so it needs more excess while the node has headroom.
func (n *NodeView) getMoveTolerance(meanRate float64) float64 {
	return max((1-n.Utilization)/2, minMoveTolerance) * meanRate
}
