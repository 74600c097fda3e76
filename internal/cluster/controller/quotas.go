package controller

// The sizes belong to the shards, and not to the nodes that report them, so a change of leader counts no key twice.
// A shard whose span changes starts without any, which delays a refusal but causes no wrong one.

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/cluster/catalog"
	"github.com/driftproof/driftproof/internal/wire"
)

// allowancePeriod is the longest that garbage waits for its sweep (G6).
const allowancePeriod = 10 * time.Minute

// quotaAllowance is the fraction by which the quotas of stored bytes rise while the continuous backup delays cleanup (P3).
// A tenant's old versions grow with the time that they are kept, so one whose steady state fits its quota is not refused.
type quotaAllowance struct {
	// These are the highest fractions of the period that began at startedAt, and of the one before.
	current, previous float64
	startedAt         time.Time
}

// recordBackupDelay takes nil before the first advance of the safe point.
func (l *limitTable) recordBackupDelay(delay *catalog.BackupDelay, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.allowance.startedAt) >= allowancePeriod {
		l.allowance = quotaAllowance{previous: l.allowance.current, startedAt: now}
	}
	if delay != nil && delay.Duration > 0 {
		l.allowance.current = max(l.allowance.current, float64(delay.Duration)/float64(delay.Retention))
	}
}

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
	previous := l.fullTenants
	l.fullTenants = &wire.FullTenants{}
	for _, limit := range l.settings.GetLimits() {
		countedBytes := l.storedBytes[limit.TenantId]
		if _, wasFull := slices.BinarySearch(previous.GetTenantIds(), limit.TenantId); !wasFull {
			countedBytes = uint64(float64(countedBytes) / (1 + max(l.allowance.current, l.allowance.previous)))
		}
		if limit.StoredBytes > 0 && countedBytes >= limit.StoredBytes {
			l.fullTenants.TenantIds = append(l.fullTenants.TenantIds, limit.TenantId)
			if l.listsOverfull && countedBytes/2 >= limit.StoredBytes {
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
