package controller

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxRoundTenantEstimates bounds the tenants whose sizes a node estimates in each measureInterval.
	maxRoundTenantEstimates = activeEstimateRate
	// idleTenantEstimateInterval replaces measureInterval on a node without sampled requests.
	idleTenantEstimateInterval = measureInterval * activeEstimateRate / idleEstimateRate
	// minTenantPassInterval separates the starts of two passes over all of a node's tenants.
	minTenantPassInterval = 10 * time.Second
	// maxReportedTenantSizes exceeds maxListedTenants, because a tenant's size is a sum over several nodes.
	maxReportedTenantSizes = 32
)

// tenantLoads is by tenant ID.
type tenantLoads map[uint64]*wire.TenantLoad

func (l tenantLoads) add(tenant uint64, rate float32, sizeBytes uint64) {
	if tenant == uint64(keyspace.CatalogTenant) {
		return
	}
	load := l[tenant]
	if load == nil {
		load = &wire.TenantLoad{TenantId: tenant}
		l[tenant] = load
	}
	load.RequestRate += rate
	load.SizeBytes += sizeBytes
}

func (l tenantLoads) listByID() []*wire.TenantLoad {
	return slices.SortedFunc(maps.Values(l), func(a, b *wire.TenantLoad) int { return cmp.Compare(a.TenantId, b.TenantId) })
}

// selectHighest returns at most count of the elements with a positive key, highest first. Ties keep their order.
func selectHighest[T any, K uint64 | float32 | float64](elements []T, count int, getKey func(T) K) (highest []T) {
	for _, element := range elements {
		key, index := getKey(element), len(highest)
		for index > 0 && getKey(highest[index-1]) < key {
			index--
		}
		if key > 0 && index < count {
			highest = slices.Insert(highest[:min(len(highest), count-1)], index, element)
		}
	}
	return highest
}

// tenantMeter divides the load of the shards that a node serves by tenant. Only the meter's task uses it, except for published.
type tenantMeter struct {
	requestCounts          map[keyspace.ShardID]uint64
	countedAt, estimatedAt time.Time
	// The pass that began at passStartedAt has summed partialSizes, and has yet to visit pendingSpans.
	passStartedAt time.Time
	pendingSpans  []keyspace.Span
	partialSizes  tenantLoads
	// largest is the result of the last complete pass.
	largest   []*wire.TenantLoad
	published atomic.Pointer[[]*wire.TenantLoad]
}

// getLoads returns wire.NodeMetrics.Tenants.
func (m *tenantMeter) getLoads() []*wire.TenantLoad {
	if loads := m.published.Load(); loads != nil {
		return *loads
	}
	return nil
}

func (m *tenantMeter) measureTenants(config *AgentConfig, served []store.ReplicaStatus, now time.Time) {
	loads, requestCounts := tenantLoads{}, make(map[keyspace.ShardID]uint64, len(served))
	for _, replica := range served {
		id := replica.Route.Shard.ID()
		requestCounts[id] = replica.RequestCount
		if previous, isKnown := m.requestCounts[id]; isKnown && previous < replica.RequestCount {
			loads.addSamples(config.Store.SampleKeys(id), previous, replica.RequestCount, now.Sub(m.countedAt))
		}
	}
	m.requestCounts, m.countedAt = requestCounts, now
	if config.FindFirstTenant != nil && (len(loads) > 0 || now.Sub(m.estimatedAt) >= idleTenantEstimateInterval) {
		m.estimateSizes(config, served, now)
	}
	for _, load := range m.largest {
		loads.add(load.TenantId, 0, load.SizeBytes)
	}
	m.published.Store(new(loads.listByID()))
}

// addSamples adds the samples that a shard has taken while its request count rose from previous to current.
// Those that remain in samples, which is oldest first, also represent the overwritten ones.
func (l tenantLoads) addSamples(samples []keyspace.Key, previous, current uint64, elapsed time.Duration) {
	takenCount := int(current/store.KeySampleInterval - previous/store.KeySampleInterval)
	samples = samples[max(0, len(samples)-takenCount):]
	for _, sample := range samples {
		l.add(uint64(sample.Tenant()), float32(takenCount*store.KeySampleInterval)/float32(len(samples))/float32(elapsed.Seconds()), 0)
	}
}

// estimateSizes continues a pass over the served shards. It ignores errors, because the engine reports them to its own OnFatal.
func (m *tenantMeter) estimateSizes(config *AgentConfig, served []store.ReplicaStatus, now time.Time) {
	if len(m.pendingSpans) == 0 {
		if now.Sub(m.passStartedAt) < minTenantPassInterval {
			return
		}
		m.passStartedAt, m.partialSizes = now, tenantLoads{}
		for _, replica := range served {
			m.pendingSpans = append(m.pendingSpans, replica.Route.Shard.Span())
		}
	}
	m.estimatedAt = now
	for count := 0; count < maxRoundTenantEstimates && len(m.pendingSpans) > 0; count++ {
		span := &m.pendingSpans[0]
		tenant, isFound, _ := config.FindFirstTenant(*span)
		if isFound {
			sizeBytes, _ := config.Engine.EstimateSize(span.Intersect(keyspace.TenantSpan(tenant)))
			m.partialSizes.add(uint64(tenant), 0, sizeBytes)
			span.Start = keyspace.TenantSpan(tenant).End
		}
		if !isFound || len(span.Start) == 0 || span.IsEmpty() {
			m.pendingSpans = m.pendingSpans[1:]
		}
	}
	if len(m.pendingSpans) == 0 {
		m.largest = selectHighest(m.partialSizes.listByID(), maxReportedTenantSizes, (*wire.TenantLoad).GetSizeBytes)
	}
}
