package status

import (
	"maps"
	"slices"
	"sync"

	"github.com/driftproof/driftproof/internal/cluster/reporting"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxListedTenants = 10
	// tenantRateWeight is the weight of each SampleInterval in a tenant's rate. The last minute then has 95% of the weight.
	tenantRateWeight = 0.05
	// minTenantRate is the lowest rate that is not rounded to 0.
	minTenantRate = 0.01
	// sizeRetentionSampleCount covers the time until the new leader of a tenant's shard has estimated its size.
	sizeRetentionSampleCount = 30
)

// TenantRanking holds the cluster's estimates for each tenant. It is safe for concurrent use.
type TenantRanking struct {
	mutex       sync.Mutex
	loads       reporting.TenantLoads
	sampleCount int
	// sizeSamples has, for each tenant with a size, the last sampleCount at which a node reported one.
	sizeSamples map[uint64]int
	// demands has the moving averages of the limited tenants' requests, the refused ones included.
	demands reporting.TenantLoads
}

// RecordSample replaces the sizes, and updates the moving averages of the rates. It returns the sample's busiest tenant, or nil.
// demands has the requests a second of the limited tenants. A tenant ranks by the higher of its demand and its served rate.
func (r *TenantRanking) RecordSample(reported [][]*wire.TenantLoad, demands map[uint64]float32) (busiest *wire.Peak) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sampleCount++
	if r.loads == nil {
		r.loads, r.demands, r.sizeSamples = reporting.TenantLoads{}, reporting.TenantLoads{}, map[uint64]int{}
	}
	weight := max(tenantRateWeight, 1/float32(r.sampleCount))
	for _, averages := range []reporting.TenantLoads{r.loads, r.demands} {
		for _, load := range averages {
			load.RequestRate *= 1 - weight
		}
	}
	observeRate := func(tenant uint64, rate float32) {
		if rate > busiest.GetValue() {
			busiest = &wire.Peak{Id: tenant, Value: rate}
		}
	}
	rates := map[uint64]float32{}
	for _, loads := range reported {
		for _, load := range loads {
			tenant := load.TenantId
			if known := r.loads[tenant]; load.SizeBytes > 0 && r.sizeSamples[tenant] != r.sampleCount {
				if r.sizeSamples[tenant] = r.sampleCount; known != nil {
					known.SizeBytes = 0
				}
			}
			r.loads.Add(tenant, weight*load.RequestRate, load.SizeBytes)
			rates[tenant] += load.RequestRate
			observeRate(tenant, rates[tenant])
		}
	}
	for _, tenant := range slices.Sorted(maps.Keys(demands)) {
		r.demands.Add(tenant, weight*demands[tenant], 0)
		r.loads.Add(tenant, 0, 0)
		observeRate(tenant, demands[tenant])
	}
	maps.DeleteFunc(r.demands, func(_ uint64, load *wire.TenantLoad) bool { return load.RequestRate < minTenantRate })
	for tenant, load := range r.loads {
		if r.sampleCount-r.sizeSamples[tenant] >= sizeRetentionSampleCount {
			load.SizeBytes = 0
			delete(r.sizeSamples, tenant)
		}
		if r.getRankedRate(load) == 0 && load.SizeBytes == 0 {
			delete(r.loads, tenant)
		}
	}
	return busiest
}

func (r *TenantRanking) getRankedRate(load *wire.TenantLoad) float32 {
	return max(roundTenantRate(load), roundTenantRate(r.demands[load.TenantId]))
}

func (r *TenantRanking) copyLoads(loads []*wire.TenantLoad) (copies []*wire.TenantLoad) {
	for _, load := range loads {
		copies = append(copies, &wire.TenantLoad{TenantId: load.TenantId, RequestRate: r.getRankedRate(load), SizeBytes: load.SizeBytes})
	}
	return copies
}

// GetRate returns the tenant's average request rate.
func (r *TenantRanking) GetRate(tenant uint64) float64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return float64(roundTenantRate(r.loads[tenant]))
}

func roundTenantRate(load *wire.TenantLoad) float32 {
	if load.GetRequestRate() < minTenantRate {
		return 0
	}
	return load.RequestRate
}

// ListHighest returns copies, without names.
func (r *TenantRanking) ListHighest() (hot, largest []*wire.TenantLoad) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	loads := r.loads.ListByID()
	return r.copyLoads(reporting.SelectHighest(loads, maxListedTenants, r.getRankedRate)),
		r.copyLoads(reporting.SelectHighest(loads, maxListedTenants, (*wire.TenantLoad).GetSizeBytes))
}
