package controller

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// runTimedModel returns the longest overload and the copied share of the written bytes, after the warm-up.
func runTimedModel(t *testing.T, workload modelWorkload, warmup, duration time.Duration) (longestOverload time.Duration, copiedShare float64) {
	m := newTimedModel(t, workload)
	m.run(warmup)
	totals := m.run(duration)
	copiedShare = totals.copiedBytes / (totals.requestCount * modelWriteShare * modelValueBytes)
	t.Logf("%.4f%% refused, overloaded for up to %v, copies of %.0f%% of the written bytes, %d shards",
		100*totals.refusedCount/totals.requestCount, totals.longestOverload, 100*copiedShare, len(m.shards)-1)
	return totals.longestOverload, copiedShare
}

// The range is the largest tenant of parcel, on 600 nodes at 44% of their capacity. The rate of its last shard rises by 256 each second.
func TestPlacementKeepsUpWithADriftingRange(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	const keyCount, meanAge, insertRate, recentRate, otherRate = 36e6, 370e3, 1440, 66e3, 732e3
	workload := modelWorkload{zoneSize: 200, shardCount: 4000, nodeCapacity: 3000, keyCount: keyCount, insertRate: insertRate}
	workload.computeRateBelow = func(number, seconds float64) float64 {
		age := math.Floor(keyCount+insertRate*seconds) - number
		if age < 0 {
			return otherRate + recentRate + insertRate
		}
		return otherRate*min(1, number/keyCount) + recentRate*math.Exp(-age/meanAge)
	}
	longestOverload, copiedShare := runTimedModel(t, workload, 20*time.Second, time.Minute)
	require.Less(t, longestOverload, 5*time.Second)
	require.Less(t, copiedShare, 0.15)
}

// The range takes a third more than one replica set can serve, and a third of the cluster's capacity. Its shard is ten times its size.
func TestJumpingRangeIsRelievedWithinSeconds(t *testing.T) {
	const keyCount, hotKeyCount, rate, jumpInterval = 3.2e6, 20e3, 40e3, 15 * time.Second
	workload := modelWorkload{zoneSize: 4, shardCount: 16, nodeCapacity: 10_000, keyCount: keyCount}
	workload.computeRateBelow = func(number, seconds float64) float64 {
		start := rand.New(rand.NewPCG(1, uint64(seconds/jumpInterval.Seconds()))).Float64() * (keyCount - hotKeyCount)
		return rate * min(1, max(0, number-start)/hotKeyCount)
	}
	longestOverload, copiedShare := runTimedModel(t, workload, jumpInterval, 8*jumpInterval)
	require.Less(t, longestOverload, 9*time.Second)
	require.Less(t, copiedShare, 1.6)
}

// The range takes 1.6 times what the two live nodes of its shard can serve.
func TestHotRangeIsRelievedWhileAZoneIsDown(t *testing.T) {
	const keyCount, hotKeyCount, rate = 3.2e6, 20e3, 40e3
	m := newTimedModel(t, modelWorkload{
		zoneSize: 4, shardCount: 16, nodeCapacity: 10_000, keyCount: keyCount,
		computeRateBelow: func(number, _ float64) float64 { return rate * min(1, max(0, number-keyCount/3)/hotKeyCount) },
	})
	m.stopZone(m.nodes[0].member.Zone)
	totals := m.run(DefaultRepairDelay - time.Second)
	require.NotZero(t, totals.refusedCount)
	require.Zero(t, totals.copiedBytes, "bytes copied before the repair delay")
	require.Less(t, m.run(time.Minute).longestOverload, 15*time.Second)
	require.Zero(t, m.run(time.Minute).refusedCount)
	for _, shard := range m.shards[1:] {
		zones := map[string]bool{}
		for _, replica := range shard.route.Shard.Replicas {
			zones[m.nodes[replica.NodeId-1].member.Zone] = true
			require.False(t, m.nodes[replica.NodeId-1].isDown && replica.ReplicaId > 3, "a dead node got a new replica")
		}
		require.Len(t, zones, 3)
	}
}

func TestHotRangeMovesToNodesWithoutADataShardWhileAZoneIsDown(t *testing.T) {
	const keyCount, rate = 20e3, 30e3
	m := newTimedModel(t, modelWorkload{
		zoneSize: 3, shardCount: 1, nodeCapacity: 10_000, keyCount: keyCount,
		computeRateBelow: func(number, _ float64) float64 { return rate * min(1, number/keyCount) },
	})
	m.stopZone(m.nodes[0].member.Zone)
	require.NotZero(t, m.run(DefaultRepairDelay+time.Minute).refusedCount)
	require.Zero(t, m.run(time.Minute).refusedCount)
	copysets := map[uint64][]uint64{}
	for _, shard := range m.shards[1:] {
		var liveNodes []uint64
		for _, replica := range shard.route.Shard.Replicas {
			if !m.nodes[replica.NodeId-1].isDown {
				liveNodes = append(liveNodes, replica.NodeId)
			}
		}
		for _, id := range liveNodes {
			if previous := copysets[id]; previous != nil {
				require.ElementsMatch(t, previous, liveNodes, "node %d is in two copysets", id)
			}
			copysets[id] = liveNodes
		}
	}
}

// The nodes differ twofold, and a saturated one copies slowly. A load of all keys begins some moves, and then 80% of a higher load go to the newest keys.
func TestRecentKeysAreRelievedOnUnequalNodes(t *testing.T) {
	const keyCount, tenantKeyCount, loadSeconds, layoutCount = 192e3, 8e3, 10, 24
	var requestCount, refusedCount float64
	for layout := range uint64(layoutCount) {
		speeds := slices.Repeat([]float64{1, 1.5, 2}, 4)
		rand.New(rand.NewPCG(layout, 1)).Shuffle(len(speeds), func(i, j int) { speeds[i], speeds[j] = speeds[j], speeds[i] })
		m := newTimedModel(t, modelWorkload{
			zoneSize: 4, shardCount: 24, nodeCapacity: 600, speeds: speeds, valueScale: 12, copyContention: 0.85, keyCount: keyCount,
			computeRateBelow: func(number, seconds float64) float64 {
				age := min(max(keyCount-number, 0), tenantKeyCount) / tenantKeyCount
				if seconds < loadSeconds {
					return 2000 * (1 - age)
				}
				return 4000 * (0.2*(1-age) + 0.8*(math.Exp(-10*age)-math.Exp(-10)))
			},
		})
		m.run((loadSeconds + 30) * time.Second)
		totals := m.run(30 * time.Second)
		requestCount, refusedCount = requestCount+totals.requestCount, refusedCount+totals.refusedCount
	}
	t.Logf("%.2f%% refused after 30 s", 100*refusedCount/requestCount)
	require.Less(t, refusedCount/requestCount, 0.001)
}

// The range has 10,000 keys and moves by 1,000 a second, on three busy nodes.
func TestMergesKeepUpWithADriftingRange(t *testing.T) {
	const keyCount, hotKeyCount, driftRate, rate = 700e3, 10e3, 1000, 4000
	m := newTimedModel(t, modelWorkload{
		zoneSize: 1, shardCount: 3, nodeCapacity: 1700, keyCount: keyCount,
		computeRateBelow: func(number, seconds float64) float64 {
			return rate * min(1, max(0, number-driftRate*seconds)/hotKeyCount)
		},
	})
	m.placer.lastInitialShard, m.cluster.policy.MergeDelay = 4, 20*time.Second
	m.run(5 * time.Minute)
	previousCount := len(m.cluster.shards)
	totals := m.run(5 * time.Minute)
	t.Logf("from %d to %d shards, actions %v", previousCount, len(m.cluster.shards), totals.actionCounts)
	require.Greater(t, totals.actionCounts[wire.Operation_OPERATION_SPLIT], 70, "more than one in each MergeInterval")
	require.Less(t, len(m.cluster.shards), previousCount+10)
}
