package catalog

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxTenantSnapshotCount applies separately to a tenant's own tokens and to all other callers, so that neither blocks the other.
	maxTenantSnapshotCount = 1024
	// From highSnapshotCount in total, that limit falls to reservedTenantSnapshotCount, because a new controller reads them all.
	highSnapshotCount           = 65536
	reservedTenantSnapshotCount = 16
	maxClusterSnapshotCount     = 16384
	// The next two keep the safe point's record, at 15 bytes for each hold, within one transaction.
	maxHeldTenantCount = 100_000
	// maxExactSnapshotCount refuses no snapshot of the cluster, so that tenants cannot block a backup.
	maxExactSnapshotCount = 80_000

	maxSnapshotTTL = 10 * 365 * 24 * time.Hour
	// maxTokenSnapshotTTL bounds how long the snapshot of a tenant's token outlives that token, and the tenant.
	maxTokenSnapshotTTL = 7 * 24 * time.Hour
)

func validateSnapshotTTL(origin Origin, request *wire.CreateSnapshotRequest) error {
	limit, qualifier, ttlMs := maxSnapshotTTL, "", request.TtlMs
	if origin.IsTenantToken {
		limit, qualifier = maxTokenSnapshotTTL, " for a tenant's token"
	}
	if request.IsWatchHold && ttlMs > limit.Milliseconds() {
		return wire.InvalidArgumentf("hold must be at most %v%s: its snapshot lasts a quarter longer, and a snapshot's ttl is at most %v", limit/5*4, qualifier, limit)
	}
	if ttlMs <= 0 || ttlMs > limit.Milliseconds() {
		return wire.InvalidArgumentf("snapshot ttl is %d ms; it must be from 1ms to %v%s", ttlMs, limit, qualifier)
	}
	return nil
}

// addSnapshot stores added unless that exceeds a limit. It replaces an expired snapshot,
// so that the limits also bound the stored records between two advances of the safe point.
func (t *transaction) addSnapshot(added *wire.SnapshotRecord) error {
	snapshots, tenant := t.getSnapshots(), added.HeldTenantId
	if snapshots.heldTenantCount >= maxHeldTenantCount && snapshots.isUnheld(tenant) {
		return wire.Errorf(wire.Code_CODE_LIMIT_EXCEEDED,
			"%d tenants have snapshots, which is the limit; one snapshot of the cluster holds them all", maxHeldTenantCount)
	}
	if snapshots.exactCount >= maxExactSnapshotCount && added.Snapshot.Exact && tenant != 0 {
		return wire.Errorf(wire.Code_CODE_LIMIT_EXCEEDED,
			"there are %d exact snapshots, which is the limit; one snapshot of the cluster holds every tenant", maxExactSnapshotCount)
	}
	var expired *wire.SnapshotRecord
	unexpiredCount := 0
	for stored := range snapshots.visitTenant(tenant) {
		switch {
		case stored.IsFromTenantToken != added.IsFromTenantToken:
		case t.hasExpired(stored):
			expired = stored
		default:
			unexpiredCount++
		}
	}
	if limit, scope := getSnapshotLimit(added, snapshots.records.Len()); unexpiredCount >= limit {
		return wire.Errorf(wire.Code_CODE_LIMIT_EXCEEDED,
			"there are %d snapshots of %s; the limit is %d. Delete one, or let it expire", unexpiredCount, scope, limit)
	}
	if expired != nil {
		t.deleteSnapshot(expired)
	}
	t.putSnapshot(added)
	return nil
}

// getSnapshotLimit returns the limit that stored counts toward, and what it applies to.
func getSnapshotLimit(stored *wire.SnapshotRecord, totalCount int) (limit int, scope string) {
	if stored.HeldTenantId == 0 {
		return maxClusterSnapshotCount, "the whole cluster"
	}
	scope = fmt.Sprint("tenant ", stored.HeldTenantId)
	if stored.IsFromTenantToken {
		scope += " by its own tokens"
	}
	if totalCount >= highSnapshotCount {
		return reservedTenantSnapshotCount, fmt.Sprintf("%s, and at least %d in total", scope, highSnapshotCount)
	}
	return maxTenantSnapshotCount, scope
}
