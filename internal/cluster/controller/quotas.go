package controller

// The sizes belong to the shards, and not to the nodes that report them, so a change of leader counts no key twice.
// Only a measurement ends a refusal. The sizes of a shard whose span changes count until its successors have reported theirs,
// and the nodes keep an earlier controller's refusal until this one has measured the tenant.

import (
	"maps"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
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
func (c *cluster) recordStoredSizes(shard *shardEntry, sizes []*wire.TenantRate) {
	if shard.storedBytes == nil && len(sizes) > 0 {
		shard.storedBytes = map[uint64]uint64{}
	}
	for _, size := range sizes {
		if _, wasMeasured := shard.storedBytes[size.TenantId]; !wasMeasured {
			c.unassignedBytes[size.TenantId] -= min(c.unassignedBytes[size.TenantId], size.StoredBytes)
		}
		shard.storedBytes[size.TenantId] = size.StoredBytes
	}
}

func (c *cluster) unassignStoredSizes(shard *shardEntry) {
	for tenant, byteCount := range shard.storedBytes {
		c.unassignedBytes[tenant] += byteCount
	}
	shard.storedBytes = nil
}

// isMeasured reports whether shards with a size of tenant cover all of its keys.
func (l shardList) isMeasured(tenant uint64) bool {
	var measured keyspace.SpanSet
	span := keyspace.TenantSpan(keyspace.TenantID(tenant))
	start, end := l.findOverlapping(span)
	for _, shard := range l[start:end] {
		if _, hasSize := shard.storedBytes[tenant]; hasSize {
			measured = measured.Add(shard.getSpan())
		}
	}
	return measured.Covers(span)
}

// storedSums has the tenants with a quota of stored bytes.
type storedSums struct {
	// byteCounts omits a tenant without any size.
	byteCounts map[uint64]uint64
	isMeasured map[uint64]bool
}

// sumStoredBytes forgets the tenants without a quota of stored bytes in settings.
func (c *cluster) sumStoredBytes(settings *wire.Settings) storedSums {
	sums := storedSums{byteCounts: map[uint64]uint64{}, isMeasured: map[uint64]bool{}}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, limit := range settings.GetLimits() {
		if limit.StoredBytes > 0 {
			sums.isMeasured[limit.TenantId] = c.shards.isMeasured(limit.TenantId)
		}
	}
	for tenant, byteCount := range c.unassignedBytes {
		if isMeasured, hasQuota := sums.isMeasured[tenant]; hasQuota && !isMeasured {
			sums.byteCounts[tenant] = byteCount
		} else {
			delete(c.unassignedBytes, tenant)
		}
	}
	for _, shard := range c.shards {
		for tenant, byteCount := range shard.storedBytes {
			if _, hasQuota := sums.isMeasured[tenant]; hasQuota {
				sums.byteCounts[tenant] += byteCount
			} else {
				delete(shard.storedBytes, tenant)
			}
		}
	}
	return sums
}

func (l *limitTable) setStoredBytes(sums storedSums, isGuarded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.inheritedQuotas, func(tenant, _ uint64) bool { return sums.isMeasured[tenant] })
	l.storedBytes, l.isGuarded = sums.byteCounts, isGuarded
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
		if l.isGuarded && limit.StoredBytes > 0 && limit.StoredBytes <= l.inheritedQuotas[limit.TenantId] {
			l.fullTenants.UnmeasuredTenantIds = append(l.fullTenants.UnmeasuredTenantIds, limit.TenantId)
		}
		countedBytes := l.storedBytes[limit.TenantId]
		if _, wasFull := slices.BinarySearch(previous.GetTenantIds(), limit.TenantId); !wasFull {
			countedBytes = uint64(float64(countedBytes) / (1 + max(l.allowance.current, l.allowance.previous)))
		}
		if limit.StoredBytes > 0 && countedBytes >= limit.StoredBytes {
			l.fullTenants.TenantIds = append(l.fullTenants.TenantIds, limit.TenantId)
			if l.isGuarded && countedBytes/2 >= limit.StoredBytes {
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
