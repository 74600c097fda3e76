package controller

// The sizes belong to the shards, and not to the nodes that report them, so a change of leader counts no key twice.
// A shard whose span changes starts without any, which delays a refusal but causes no wrong one.

import "github.com/driftproof/driftproof/internal/wire"

// recordStoredSizes keeps an earlier leader's size of each tenant that the present one has not measured yet.
func (s *shardEntry) recordStoredSizes(sizes []*wire.TenantRate) {
	if s.storedBytes == nil && len(sizes) > 0 {
		s.storedBytes = map[uint64]uint64{}
	}
	for _, size := range sizes {
		s.storedBytes[size.TenantId] = size.StoredBytes
	}
}

// sumStoredBytes returns the size of each measured tenant that has a quota of stored bytes in settings, and forgets the others.
func (c *cluster) sumStoredBytes(settings *wire.Settings) map[uint64]uint64 {
	hasQuota, totals := map[uint64]bool{}, map[uint64]uint64{}
	for _, limit := range settings.GetLimits() {
		hasQuota[limit.TenantId] = limit.StoredBytes > 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range c.shards {
		for tenant, byteCount := range shard.storedBytes {
			if hasQuota[tenant] {
				totals[tenant] += byteCount
			} else {
				delete(shard.storedBytes, tenant)
			}
		}
	}
	return totals
}

func (l *limitTable) setStoredBytes(totals map[uint64]uint64, listsOverfull bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.storedBytes, l.listsOverfull = totals, listsOverfull
	l.updateFullTenants()
}

// updateFullTenants requires l.mutex.
func (l *limitTable) updateFullTenants() {
	if l.storedBytes == nil {
		return
	}
	l.fullTenants = &wire.FullTenants{}
	for _, limit := range l.settings.GetLimits() {
		if limit.StoredBytes > 0 && l.storedBytes[limit.TenantId] >= limit.StoredBytes {
			l.fullTenants.TenantIds = append(l.fullTenants.TenantIds, limit.TenantId)
			if l.listsOverfull && l.storedBytes[limit.TenantId]/2 >= limit.StoredBytes {
				l.fullTenants.OverfullTenantIds = append(l.fullTenants.OverfullTenantIds, limit.TenantId)
			}
		}
	}
}

// listStoredSizes returns wire.ControlResponse.StoredSizes.
func (l *limitTable) listStoredSizes() (sizes []*wire.TenantRate) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, limit := range l.settings.GetLimits() {
		if byteCount, isMeasured := l.storedBytes[limit.TenantId]; isMeasured && limit.StoredBytes > 0 {
			sizes = append(sizes, &wire.TenantRate{TenantId: limit.TenantId, StoredBytes: byteCount})
		}
	}
	return sizes
}
