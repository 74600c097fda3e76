package controller

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/replica/store"
)

// The constants describe virtual machines on contended hosts: see journal/decisions/placement-by-capacity.md.
const (
	// A node batches more under load. At a multiple d of its capacity it uses d*b/(1+d*b) of its machine, where b is batchingFactor.
	batchingFactor = 10
	// idleDemand is the part of its capacity that a node uses without requests.
	idleDemand = 0.01
	// Contention begins and ends over about contentionRampSeconds.
	contentionRampSeconds = 4
)

// contendedHardware describes the machines of a modelWorkload.
type contendedHardware struct {
	// processShare is the node's part of the machine's busy time. The network and the hypervisor take the rest.
	processShare float64
	// A node refuses the requests that would wait for longer than maxQueueSeconds.
	maxQueueSeconds  float64
	idleWriteLatency time.Duration
	// A host leaves a contended machine contendedSpeed of its capacity.
	contendedSpeed float64
	// slowMachineShare of the machines are contended most of the time, and the others rarely.
	slowMachineShare float64
	// A machine uses its demand to the power of utilizationExponent. If that is 0, batchingFactor applies.
	utilizationExponent float64
	// updateHealth replaces timedModel.updateHealth, unless it is nil.
	updateHealth func(*modelNode)
}

// contendedMachine is the part of a modelNode that modelWorkload.hardware uses.
type contendedMachine struct {
	// contention moves between 0 and 1. The host is contended in a share contendedShare of the periods of 20 s.
	contention, contendedShare float64
	isHostContended            bool
	// demand is the node's cost divided by its present capacity.
	demand, queueSeconds float64
	monitor              health.Monitor
}

// drawContention gives the machines their speeds and their shares of contention.
func (m *timedModel) drawContention(random *rand.Rand) {
	m.hostRandom = random
	for _, node := range m.nodes {
		node.capacity *= math.Exp(0.25 * random.NormFloat64())
		node.contendedShare = 0.04
		if random.Float64() < m.hardware.slowMachineShare {
			node.contendedShare = 0.85
		}
	}
}

// serveOnContendedMachines is serveOnDedicatedMachines for nodes that batch, queue, wait for a majority and transfer their leaderships when they are slow.
func (m *timedModel) serveOnContendedMachines() {
	for index, node := range m.nodes {
		if (m.elapsed+time.Duration(index)*time.Second)%(20*time.Second) == 0 {
			node.isHostContended = m.hostRandom.Float64() < node.contendedShare
		}
		change := modelStep.Seconds() / contentionRampSeconds
		if !node.isHostContended {
			change = -change
		}
		node.contention = min(1, max(0, node.contention+change))
		node.demand = (idleDemand + node.cost/node.capacity) / math.Pow(m.hardware.contendedSpeed, node.contention) * math.Exp(0.3*m.hostRandom.NormFloat64())
		busyTime := time.Duration(float64(modelStep) * batchingFactor * node.demand / (1 + batchingFactor*node.demand))
		if exponent := m.hardware.utilizationExponent; exponent > 0 {
			busyTime = time.Duration(float64(modelStep) * math.Pow(min(1, node.demand), exponent))
		}
		node.busyTime, node.cpuTime = node.busyTime+busyTime, node.cpuTime+time.Duration(m.hardware.processShare*float64(busyTime))
	}
	for _, node := range m.nodes {
		var rate, demand float64
		for _, shard := range node.led {
			rate, demand = rate+shard.rate, demand+shard.rate*max(node.demand, m.findBestFollower(shard).demand)
		}
		demand /= max(rate, 1)
		node.queueSeconds = max(0, node.queueSeconds+(demand-1)*modelStep.Seconds())
		refusedShare := 0.0
		if node.queueSeconds > m.hardware.maxQueueSeconds {
			node.queueSeconds, refusedShare = m.hardware.maxQueueSeconds, 1-1/demand
		}
		m.countRequests(node, refusedShare)
		node.observeWrites(rate*modelWriteShare*modelStep.Seconds(), m.hardware.computeDelay(demand)+time.Duration(node.queueSeconds*float64(time.Second)))
		if m.hardware.updateHealth != nil {
			m.hardware.updateHealth(node)
		} else {
			m.updateHealth(node)
		}
	}
}

func (h *contendedHardware) computeDelay(demand float64) time.Duration {
	return time.Duration(float64(h.idleWriteLatency) * (1 + batchingFactor*min(demand, 1)))
}

// findBestFollower returns the voter with the least demand, apart from the leader.
func (m *timedModel) findBestFollower(shard *modelShard) (best *modelNode) {
	for _, replica := range shard.route.Shard.Replicas {
		if node := m.nodes[replica.NodeId-1]; replica.IsVoter() && !node.isDown && replica.NodeId != shard.route.LeaderNodeId && (best == nil || node.demand < best.demand) {
			best = node
		}
	}
	return best
}

// observeWrites gives 5% of the writes four times the median latency.
func (n *modelNode) observeWrites(count float64, median time.Duration) {
	histogram, total := &n.stats.WriteLatency, uint64(count)
	histogram.Count += total
	for index := range histogram.Buckets {
		if bound := store.GetLatencyBound(index); bound > 4*median {
			histogram.Buckets[index] += total
		} else if bound > median {
			histogram.Buckets[index] += total * 95 / 100
		}
	}
}

func (m *timedModel) updateHealth(node *modelNode) {
	sample := health.Sample{Sync: m.hardware.computeDelay(node.demand)}
	if node.firstShard != nil {
		for _, replica := range node.firstShard.route.Shard.Replicas {
			if peer := m.nodes[replica.NodeId-1]; peer != node && !peer.isDown {
				sample.Peers = append(sample.Peers, health.PeerSample{Delay: m.hardware.computeDelay(peer.demand)})
			}
		}
	}
	if node.stats.Health = node.monitor.Update(sample, m.elapsed); node.stats.Health.IsDegraded() {
		for _, shard := range node.led {
			m.setRoute(shard, shard.route.Shard, m.findBestFollower(shard).member.Id)
		}
	}
}
