package controller

import (
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// Each shard's rate drifts by rateNoise of its mean, with a memory of rateNoiseSeconds.
	rateNoise, rateNoiseSeconds = 0.2, 2
	// A machine stalls for a mean of meanStallDuration, quietStallRate times a second, or contendedStallRate times on a contended host.
	meanStallDuration                  = 60 * time.Millisecond
	quietStallRate, contendedStallRate = 0.2, 2
)

// leadershipModel adds noise to a timedModel on contended machines: in the shards' rates, and in the delays that the nodes measure.
type leadershipModel struct {
	*timedModel
	noiseRandom *rand.Rand
	rateErrors  map[*modelShard]float64
	syncs       []health.Meter
	sharedLoads []map[uint64]float64
	// handoverCount counts the transfers of degraded nodes.
	handoverCount int
	// rateSum adds up the rates of all steps, and slowRateSum those whose leader was near its capacity or had a queue.
	rateSum, slowRateSum float64
}

// makeZipfRates returns the computeRateBelow of tenants with Zipf shares. A tenant's keys follow its share, and its newest get most requests.
func makeZipfRates(tenantCount int, keyCount, totalRate float64, random *rand.Rand) func(number, seconds float64) float64 {
	const partCount = 32
	bounds, rates := []float64{0}, []float64{0}
	for _, rank := range random.Perm(tenantCount) {
		share := 1 / float64(rank+1) / (math.Log(float64(tenantCount)) + 0.5772)
		for part := range partCount {
			recency := math.Exp(-3 * float64(partCount-part) / partCount)
			bounds, rates = append(bounds, bounds[len(bounds)-1]+share), append(rates, rates[len(rates)-1]+share*recency)
		}
	}
	// The rates are sampled at equal steps, because the model searches them for each split key.
	const stepCount = 1 << 18
	table := make([]float64, stepCount+2)
	for step := range table {
		position := min(float64(step)/stepCount, 1) * bounds[len(bounds)-1]
		index := max(sort.SearchFloat64s(bounds, position), 1)
		fraction := (position - bounds[index-1]) / (bounds[index] - bounds[index-1])
		table[step] = totalRate * (rates[index-1] + fraction*(rates[index]-rates[index-1])) / rates[len(rates)-1]
	}
	return func(number, _ float64) float64 {
		position := min(number/keyCount, 1) * stepCount
		step := int(position)
		return table[step] + (position-float64(step))*(table[step+1]-table[step])
	}
}

// newLeadershipModel has the load and the data of parcel on two-core machines, with about nine shards for each.
func newLeadershipModel(t *testing.T, zoneSize int, seed uint64) *leadershipModel {
	keyCount := 2e6 * float64(zoneSize)
	m := newTimedModel(t, modelWorkload{
		zoneSize: zoneSize, shardCount: 4000 * zoneSize / 144, nodeCapacity: 7500, copyContention: 0.5, keyCount: keyCount,
		hardware: &contendedHardware{
			processShare: 0.5, maxQueueSeconds: 1.5, idleWriteLatency: 2500 * time.Microsecond, contendedSpeed: 0.3, slowMachineShare: 1.0 / 7,
		},
		computeRateBelow: makeZipfRates(9000, keyCount, 800e3*float64(zoneSize)/144, rand.New(rand.NewPCG(seed, 3))),
	})
	m.drawContention(rand.New(rand.NewPCG(seed, 1)))
	return addNoise(m, seed)
}

// addNoise replaces the health and the rates of base, whose machines are contended ones.
func addNoise(base *timedModel, seed uint64) *leadershipModel {
	m := &leadershipModel{timedModel: base, noiseRandom: rand.New(rand.NewPCG(seed, 2)), rateErrors: map[*modelShard]float64{}, syncs: make([]health.Meter, len(base.nodes))}
	m.hardware.updateHealth, m.perturbRate, m.cachesRates = m.updateNoisyHealth, m.addRateNoise, false
	return m
}

// updateSharedLoads finds each node's peers, and the rate that it leads with each.
func (m *leadershipModel) updateSharedLoads() {
	previous := m.sharedLoads
	m.sharedLoads = make([]map[uint64]float64, len(m.nodes))
	for index := range m.sharedLoads {
		m.sharedLoads[index] = map[uint64]float64{}
	}
	for _, shard := range m.shards[1:] {
		for _, replica := range shard.route.Shard.Replicas {
			for _, other := range shard.route.Shard.Replicas {
				if loads := m.sharedLoads[replica.NodeId-1]; other != replica && !shard.isMerged {
					if loads[other.NodeId] += 0; replica.NodeId == shard.route.LeaderNodeId {
						loads[other.NodeId] += shard.rate
					}
				}
			}
		}
	}
	for index, loads := range previous {
		if m.nodes[index].stats.Health.IsDegraded() {
			m.sharedLoads[index] = loads
		}
	}
}

// addRateNoise adds the drift, and the noise of random arrivals.
func (m *leadershipModel) addRateNoise(shard *modelShard) float64 {
	memory := math.Exp(-modelStep.Seconds() / rateNoiseSeconds)
	rateError := memory*m.rateErrors[shard] + math.Sqrt(1-memory*memory)*rateNoise*m.noiseRandom.NormFloat64()
	m.rateErrors[shard] = rateError
	return max(0, shard.rate*(1+rateError)+math.Sqrt(shard.rate/modelStep.Seconds())*m.noiseRandom.NormFloat64())
}

// updateNoisyHealth measures the node with the production meter. A degraded node hands its share over to random healthy voters.
func (m *leadershipModel) updateNoisyHealth(node *modelNode) {
	index, now := node.member.Id-1, time.Hour+m.elapsed
	if index == 0 && (m.sharedLoads == nil || m.elapsed%time.Second == 0) {
		m.updateSharedLoads()
	}
	delay := m.hardware.computeDelay(node.demand) / 2
	if m.noiseRandom.Float64() < (quietStallRate+contendedStallRate*node.contention)*modelStep.Seconds() {
		delay += time.Duration(m.noiseRandom.ExpFloat64() * float64(meanStallDuration))
	}
	for _, shard := range node.led {
		m.rateSum += shard.rate
		if node.demand > 0.7 || node.queueSeconds > 0 {
			m.slowRateSum += shard.rate
		}
	}
	m.syncs[index].Observe(delay, now)
	sample := health.Sample{Sync: m.syncs[index].GetDelay(now), Utilization: m.hardware.processShare * batchingFactor * node.demand / (1 + batchingFactor*node.demand)}
	sample.SyncVariation = m.syncs[index].GetVariation(now)
	if node.queueSeconds >= m.hardware.maxQueueSeconds {
		sample.Queue = 250 * time.Millisecond
	}
	for id, load := range m.sharedLoads[index] {
		if peer := m.nodes[id-1]; !peer.isDown {
			sample.Peers = append(sample.Peers, health.PeerSample{Delay: peer.stats.Health.Delay, Jitter: peer.stats.Health.Jitter, SharedLoad: load})
		}
	}
	if node.stats.Health = node.monitor.Update(sample, now); node.stats.Health.IsDegraded() {
		for _, shard := range node.led {
			m.handOverLeadership(shard, node)
		}
	}
}

func (m *leadershipModel) handOverLeadership(shard *modelShard, leader *modelNode) {
	if _, position := math.Modf(float64(shard.route.Shard.ShardId) * math.Phi); position >= leader.stats.Health.LeaderTransferShare {
		return
	}
	successors := slices.DeleteFunc(slices.Clone(shard.route.Shard.Replicas), func(replica *wire.Replica) bool {
		node := m.nodes[replica.NodeId-1]
		return !replica.IsVoter() || node.isDown || node.stats.Health.IsDegraded() || node.queueSeconds >= m.hardware.maxQueueSeconds
	})
	if len(successors) > 0 {
		m.handoverCount++
		m.setRoute(shard, shard.route.Shard, successors[m.noiseRandom.IntN(len(successors))].NodeId)
	}
}

// The cluster is a seventh of the fleet in journal/measurements/where-the-time-goes-fleet.md, and has its load for each node.
func TestLeadershipsRestOnAContendedFleet(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	m := newLeadershipModel(t, 20, 1)
	totals := m.run(8 * time.Minute)
	t.Logf("%.2f%% slow, %.4f%% refused, %d handovers, actions %v", 100*m.slowRateSum/m.rateSum, 100*totals.refusedCount/totals.requestCount, m.handoverCount, totals.actionCounts)
	require.Less(t, m.handoverCount+totals.actionCounts[wire.Operation_OPERATION_TRANSFER_LEADER], 5*len(m.shards)/2)
	require.Less(t, m.slowRateSum/m.rateSum, 0.05)
}

// One shard has a third of the requests, so the nodes' leader counts are uneven when the load pauses.
func TestPauseOfTheLoadMovesNoLeadership(t *testing.T) {
	const keyCount, loadSeconds = 30e3, 60
	m := newTimedModel(t, modelWorkload{
		zoneSize: 1, shardCount: 30, nodeCapacity: 10_000, keyCount: keyCount,
		computeRateBelow: func(number, seconds float64) float64 {
			if seconds >= loadSeconds {
				return 0
			}
			return 1000*min(1, number/(keyCount/30)) + 2000*min(1, number/keyCount)
		},
	})
	m.run(loadSeconds * time.Second)
	require.Zero(t, m.run(50 * time.Second).actionCounts[wire.Operation_OPERATION_TRANSFER_LEADER])
	require.Positive(t, m.run(30 * time.Second).actionCounts[wire.Operation_OPERATION_TRANSFER_LEADER])
}
