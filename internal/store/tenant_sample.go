package store

import (
	"slices"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/keyspace"
)

const (
	tenantSampleCount = 256
	// tenantSampleBytes of requests make one sample, so the samples cover a node's last 8 MiB.
	tenantSampleBytes = 32 << 10
	// Tenants are dominant if each has minDominantShare of the samples, and together they have dominantShare.
	minDominantShare, dominantShare = 1.0 / 8, 3.0 / 4
)

// tenantSample estimates each tenant's share of the admitted bytes. It is safe for concurrent use.
type tenantSample struct {
	byteCount atomic.Int64
	// tenants is a ring. Its zero value is the catalog, which is never dominant.
	tenants [tenantSampleCount]atomic.Uint64
}

func (s *tenantSample) record(tenant keyspace.TenantID, byteCount int64) {
	end := s.byteCount.Add(byteCount)
	for index := (end - byteCount) / tenantSampleBytes; index < end/tenantSampleBytes; index++ {
		s.tenants[index%tenantSampleCount].Store(uint64(tenant))
	}
}

// getShare returns the fraction of the samples that belongs to tenants.
func (s *tenantSample) getShare(tenants ...keyspace.TenantID) float64 {
	count := 0
	for index := range s.tenants {
		if slices.Contains(tenants, keyspace.TenantID(s.tenants[index].Load())) {
			count++
		}
	}
	return float64(count) / tenantSampleCount
}

// findDominantTenants returns the few tenants that make most of the load, or nil.
func (s *tenantSample) findDominantTenants() (tenants []keyspace.TenantID) {
	counts := map[keyspace.TenantID]int{}
	for index := range s.tenants {
		tenant := keyspace.TenantID(s.tenants[index].Load())
		if counts[tenant]++; counts[tenant] == minDominantShare*tenantSampleCount && tenant != keyspace.CatalogTenant {
			tenants = append(tenants, tenant)
		}
	}
	if s.getShare(tenants...) < dominantShare {
		return nil
	}
	return tenants
}
