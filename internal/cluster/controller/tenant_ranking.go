package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	maxListedTenants = 10
	// tenantRateWeight is the weight of each sampleInterval in a tenant's rate. The last minute then has 95% of the weight.
	tenantRateWeight = 0.05
	// minTenantRate is the lowest rate that is not rounded to 0.
	minTenantRate = 0.01
	// tenantNameTimeout bounds the time for which a status waits for the catalog.
	tenantNameTimeout    = 250 * time.Millisecond
	maxCachedTenantNames = 1024
)

// tenantRanking holds the cluster's estimates for each tenant. It is safe for concurrent use.
type tenantRanking struct {
	mutex       sync.Mutex
	loads       tenantLoads
	sampleCount int
}

// tenantNameCache is safe for concurrent use. It never becomes stale, because the name of an ID never changes.
type tenantNameCache struct {
	mutex sync.Mutex
	// len(names) <= maxCachedTenantNames.
	names map[uint64]string
}

func (c *tenantNameCache) getName(tenant uint64) string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.names[tenant]
}

func (c *tenantNameCache) setName(tenant uint64, name string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.names == nil || len(c.names) >= maxCachedTenantNames {
		c.names = map[uint64]string{}
	}
	c.names[tenant] = name
}

// listTenantLoads returns the wire.NodeMetrics.Tenants of each live node.
func (c *cluster) listTenantLoads(now time.Time) (reported [][]*wire.TenantLoad) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.nodes {
		if entry.isLive(now) {
			reported = append(reported, entry.report.GetMetrics().GetTenants())
		}
	}
	return reported
}

// recordSample replaces the sizes, and updates the moving averages of the rates.
func (r *tenantRanking) recordSample(reported [][]*wire.TenantLoad) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sampleCount++
	if r.loads == nil {
		r.loads = tenantLoads{}
	}
	weight := max(tenantRateWeight, 1/float32(r.sampleCount))
	for _, load := range r.loads {
		load.RequestRate, load.SizeBytes = (1-weight)*load.RequestRate, 0
	}
	for _, loads := range reported {
		for _, load := range loads {
			r.loads.add(load.TenantId, weight*load.RequestRate, load.SizeBytes)
		}
	}
	maps.DeleteFunc(r.loads, func(_ uint64, load *wire.TenantLoad) bool {
		return load.RequestRate < minTenantRate && load.SizeBytes == 0
	})
}

func (r *tenantRanking) getRate(tenant uint64) float64 {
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

// listHighest returns copies, without names.
func (r *tenantRanking) listHighest() (hot, largest []*wire.TenantLoad) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	loads := r.loads.listByID()
	for _, load := range selectHighest(loads, maxListedTenants, roundTenantRate) {
		hot = append(hot, load.CloneVT())
	}
	for _, load := range selectHighest(loads, maxListedTenants, (*wire.TenantLoad).GetSizeBytes) {
		largest = append(largest, load.CloneVT())
	}
	return hot, largest
}

// findTenantName returns "" if the tenant does not exist at timestamp at, or the catalog does not answer. at is 0 for a current read.
func (s *session) findTenantName(ctx context.Context, tenant uint64, at hlc.Timestamp) string {
	name := s.tenantNames.getName(tenant)
	if name == "" {
		name, _ = s.catalog.ReadTenantName(ctx, keyspace.TenantID(tenant), at)
		s.tenantNames.setName(tenant, name)
	}
	return name
}

// describeTenants adds the rankings, and the details of a snapshot that holds the watermark.
func (s *session) describeTenants(ctx context.Context, health *wire.ClusterHealth, snapshot *wire.Snapshot) {
	ctx, cancel := s.config.Runtime.WithTimeout(ctx, tenantNameTimeout)
	defer cancel()
	if snapshot != nil {
		if snapshot.TenantId != uint64(keyspace.CatalogTenant) {
			if name := s.findTenantName(ctx, snapshot.TenantId, hlc.Timestamp(snapshot.Timestamp)); name != "" {
				health.WatermarkCause += " (" + name + ")"
			}
		}
		health.WatermarkCause += fmt.Sprintf(", which expires at %s. To release it: driftproof snapshot delete %d",
			hlc.Timestamp(snapshot.ExpiresAt).Time().UTC().Format(time.RFC3339), snapshot.Id)
	}
	health.HotTenants, health.LargestTenants = s.tenants.listHighest()
	for _, load := range slices.Concat(health.HotTenants, health.LargestTenants) {
		load.Name = s.findTenantName(ctx, load.TenantId, 0)
	}
}
