package controller

import (
	"math"
	"math/rand/v2"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/testing/workload"
	"github.com/driftproof/driftproof/internal/wire"
)

// The constants are the defaults of the workload parcel.
const (
	parcelTenantCount                       = 9000
	parcelHotKeyShare, parcelHotAccessShare = 0.05, 0.2
	parcelRecentAgeShare, parcelInsertShare = 0.1, 0.25 * 0.07
	// The clients' inserts and deletes are spread over the keys of parcelSkewSeconds.
	parcelSkewSeconds = 2
	// A tenant's numbers leave room for its inserts.
	parcelNumbersPerKey = 1.1
	// The large tenants are split into shards of parcelShardKeyCount. The keys are loaded from parcelLoadStart to parcelLoadEnd, in seconds.
	parcelShardKeyCount, parcelLoadStart, parcelLoadEnd = 120e3, 20, 40
)

// parcelTenant has its hot keys from start on, and then its parcels, oldest first. The tenants before it have rateBelow and keysBelow.
type parcelTenant struct{ start, keyCount, rate, rateBelow, keysBelow float64 }

// parcelKeys holds the tenants in key order.
type parcelKeys []parcelTenant

func newParcelKeys(keyCount, rate, exponent float64, random *rand.Rand) (tenants parcelKeys) {
	var next parcelTenant
	totalWeight := workload.NewZipf(parcelTenantCount, exponent)[parcelTenantCount-1]
	for _, rank := range random.Perm(parcelTenantCount) {
		share := math.Pow(float64(rank+1), -exponent) / totalWeight
		next.keyCount, next.rate = math.Ceil(share*keyCount), share*rate
		tenants = append(tenants, next)
		next = parcelTenant{start: next.start + math.Ceil(parcelNumbersPerKey*next.keyCount), rateBelow: next.rateBelow + next.rate, keysBelow: next.keysBelow + next.keyCount}
	}
	return tenants
}

func (k parcelKeys) findTenant(number float64) *parcelTenant {
	return &k[max(0, sort.Search(len(k), func(index int) bool { return k[index].start > number })-1)]
}

// locateKey returns the number of hot keys and of parcels below number.
func (t *parcelTenant) locateKey(number, seconds float64) (hotCount, parcelCount float64) {
	hotKeyCount, deletedCount := parcelHotKeyShare*t.keyCount, parcelInsertShare*t.rate*max(0, seconds-parcelLoadEnd)
	return min(number-t.start, hotKeyCount), min(max(0, number-t.start-hotKeyCount-deletedCount), t.keyCount-hotKeyCount)
}

func (k parcelKeys) countKeysBelow(number, seconds float64) float64 {
	tenant := k.findTenant(number)
	hotCount, parcelCount := tenant.locateKey(number, seconds)
	return (tenant.keysBelow + hotCount + parcelCount) * min(1, max(0, seconds-parcelLoadStart)/(parcelLoadEnd-parcelLoadStart))
}

// sumZipfWeights approximates the sum over count ranks, with the exponent 0.99.
func sumZipfWeights(count float64) float64 {
	return max(0, (math.Exp(0.01*math.Log(count+0.5))-1)/0.01+0.58)
}

func (k parcelKeys) computeRateBelow(number, seconds float64) float64 {
	if last := k[len(k)-1]; seconds < parcelLoadStart {
		return 0
	} else if seconds < parcelLoadEnd {
		return k.countKeysBelow(number, parcelLoadEnd) * last.rateBelow / last.keysBelow
	}
	tenant := k.findTenant(number)
	hotCount, parcelCount := tenant.locateKey(number, seconds)
	hotKeyCount, parcelKeyCount := parcelHotKeyShare*tenant.keyCount, (1-parcelHotKeyShare)*tenant.keyCount
	if parcelCount == 0 {
		return tenant.rateBelow + tenant.rate*(1-2*parcelInsertShare)*parcelHotAccessShare*sumZipfWeights(hotCount)/sumZipfWeights(hotKeyCount)
	}
	age, skewCount := max(0, parcelKeyCount-parcelCount), parcelSkewSeconds*parcelInsertShare*tenant.rate
	accessShare := parcelHotAccessShare + (1-parcelHotAccessShare)*math.Exp(-age/parcelRecentAgeShare/parcelKeyCount)
	return tenant.rateBelow + tenant.rate*((1-2*parcelInsertShare)*accessShare+parcelInsertShare*(min(1, parcelCount/skewCount)+max(0, 1-age/skewCount)))
}

// listStartNumbers divides the tenants into groupCount shards.
func (k parcelKeys) listStartNumbers(groupCount int) (numbers []int) {
	for index, tenant := range k {
		if index*groupCount%len(k) < groupCount {
			numbers = append(numbers, int(tenant.start))
		}
	}
	return numbers
}

// splitLargeTenants does what an operator would before loading.
func (m *timedModel) splitLargeTenants(keys parcelKeys) {
	for _, tenant := range keys {
		for part := 1.0; part < math.Round(tenant.keyCount/parcelShardKeyCount); part++ {
			key := m.makeKey(int(tenant.start + part*parcelShardKeyCount))
			m.applyAction(placement.Action{Operation: wire.Operation_OPERATION_SPLIT, Descriptor: m.cluster.shards.findShard(key).route.Shard, SplitKey: key, IsRequested: true})
		}
	}
}

// newParcelFleet returns two-core machines that have just loaded their keys. Each has the keys, the shards and the 1,850 requests
// a second of journal/measurements/where-the-time-goes-fleet.md, and saturates at 3,500. contendedShare of them lose 40% to their hosts.
func newParcelFleet(t *testing.T, zoneSize int, tenantExponent, contendedShare float64, seed uint64) *timedModel {
	random, scale := rand.New(rand.NewPCG(seed, 3)), float64(zoneSize)/144
	keys := newParcelKeys(300e6*scale, 800e3*scale, tenantExponent, random)
	last, startNumbers := keys[len(keys)-1], keys.listStartNumbers(int(2700*scale))
	m := newTimedModel(t, modelWorkload{
		zoneSize: zoneSize, shardCount: len(startNumbers), startNumbers: startNumbers, cachesRates: true, nodeCapacity: 3500, copyRate: 120 << 20, copyContention: 2.0 / 3, copyCost: 0.1,
		keyCount: last.start + parcelNumbersPerKey*last.keyCount, computeRateBelow: keys.computeRateBelow, countKeysBelow: keys.countKeysBelow,
		hardware: &contendedHardware{processShare: 0.5, maxQueueSeconds: 1.5, idleWriteLatency: 1500 * time.Microsecond, contendedSpeed: 0.6, utilizationExponent: 0.5},
	})
	m.hostRandom, m.placer.lastInitialShard = random, keyspace.ShardID(len(m.shards))
	for _, node := range m.nodes {
		if node.capacity *= math.Exp(0.08 * random.NormFloat64()); random.Float64() < contendedShare {
			node.contendedShare = 0.85
		}
	}
	m.splitLargeTenants(keys)
	m.run(parcelLoadEnd * time.Second)
	return m
}

// measureImbalance returns the highest cost of a live node over the mean.
func (m *timedModel) measureImbalance() float64 {
	var highest, total, count float64
	for _, node := range m.nodes {
		if !node.isDown && node.firstShard != nil {
			highest, total, count = max(highest, node.cost), total+node.cost, count+1
		}
	}
	return highest * count / total
}

// The largest of the tenants has 38% of the requests, and a fifth of those go to its last three shards.
func TestParcelFleetIsBalancedWithinThirtySeconds(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits tests that take many CPU seconds")
	}
	m := newParcelFleet(t, 20, 1.5, 0, 0)
	first := m.run(30 * time.Second)
	t.Logf("%.3f%% refused in the first 30 s, and then %.2f times the mean cost", 100*first.refusedCount/first.requestCount, m.measureImbalance())
	require.Less(t, first.refusedCount/first.requestCount, 0.01)
	require.Less(t, m.measureImbalance(), 1.4)
	require.Zero(t, m.run(30*time.Second).refusedCount)
}
