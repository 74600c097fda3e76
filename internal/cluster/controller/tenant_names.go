package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// tenantNameTimeout bounds the time for which a status waits for the catalog.
	tenantNameTimeout    = 250 * time.Millisecond
	maxCachedTenantNames = 1024
	// existenceCheckInterval separates the reads by which a ranking learns that a tenant is deleted.
	existenceCheckInterval = 5 * time.Second
)

// tenantNameCache is safe for concurrent use. It never becomes stale, because the name of an ID never changes.
type tenantNameCache struct {
	mutex sync.Mutex
	// len(names) <= maxCachedTenantNames.
	names map[uint64]string
	// deleted has the ranked tenants that did not exist at checkedAt.
	deleted   map[uint64]bool
	checkedAt time.Time
}

// beginExistenceCheck returns the last result, and whether the caller must replace it with setDeleted.
func (c *tenantNameCache) beginExistenceCheck(now time.Time) (deleted map[uint64]bool, isDue bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isDue = now.Sub(c.checkedAt) >= existenceCheckInterval; isDue {
		c.checkedAt = now
	}
	return c.deleted, isDue
}

func (c *tenantNameCache) setDeleted(deleted map[uint64]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deleted = deleted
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

// findTenantName returns "" if the tenant does not exist at timestamp at, or the catalog does not answer. at is 0 for a current read.
func (s *termState) findTenantName(ctx context.Context, tenant uint64, at hlc.Timestamp) string {
	name := s.tenantNames.getName(tenant)
	if name == "" {
		name, _ = s.catalog.ReadTenantName(ctx, keyspace.TenantID(tenant), at)
		s.tenantNames.setName(tenant, name)
	}
	return name
}

// describeTenants adds the rankings, and the details of a snapshot that holds the watermark.
func (s *termState) describeTenants(ctx context.Context, health *wire.ClusterHealth, snapshot *wire.Snapshot) {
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
	health.HotTenants, health.LargestTenants = s.tenants.ListHighest()
	loads := slices.Concat(health.HotTenants, health.LargestTenants)
	for _, load := range loads {
		load.Name = s.findTenantName(ctx, load.TenantId, 0)
	}
	deleted := s.findDeletedTenants(ctx, loads)
	for _, load := range loads {
		load.IsDeleted = deleted[load.TenantId]
	}
}

// findDeletedTenants returns those of loads that had a name, and that the catalog no longer has. Their data stays for the retention.
func (s *termState) findDeletedTenants(ctx context.Context, loads []*wire.TenantLoad) map[uint64]bool {
	known, isDue := s.tenantNames.beginExistenceCheck(s.config.Runtime.Now())
	if !isDue {
		return known
	}
	deleted := map[uint64]bool{}
	for _, load := range loads {
		if deleted[load.TenantId] = known[load.TenantId]; load.Name != "" && !known[load.TenantId] {
			name, err := s.catalog.ReadTenantName(ctx, keyspace.TenantID(load.TenantId), 0)
			deleted[load.TenantId] = name == "" && err == nil
		}
	}
	s.tenantNames.setDeleted(deleted)
	return deleted
}
