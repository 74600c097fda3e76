package catalog

import (
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxTenantSnapshotCount applies separately to a tenant's own tokens and to all other callers, so that neither blocks the other.
	maxTenantSnapshotCount  = 64
	maxClusterSnapshotCount = 16384
	// maxHeldTenantCount keeps the safe point's record, at 15 bytes for each hold, within one transaction.
	maxHeldTenantCount = 100_000

	maxSnapshotTTL = 10 * 365 * 24 * time.Hour
	// maxTokenSnapshotTTL bounds how long the snapshot of a tenant's token outlives that token, and the tenant.
	maxTokenSnapshotTTL = 7 * 24 * time.Hour
)

func validateSnapshotTTL(origin Origin, ttlMs int64) error {
	limit, qualifier := maxSnapshotTTL, ""
	if origin.IsTenantToken {
		limit, qualifier = maxTokenSnapshotTTL, " for a tenant's token"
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
	if limit, scope := getSnapshotLimit(added); unexpiredCount >= limit {
		return wire.Errorf(wire.Code_CODE_LIMIT_EXCEEDED, "there are %d snapshots of %s; the limit is %d. Delete one, or let it expire", unexpiredCount, scope, limit)
	}
	if expired != nil {
		t.deleteSnapshot(expired)
	}
	t.putSnapshot(added)
	return nil
}

// getSnapshotLimit returns the limit that stored counts toward, and what it applies to.
func getSnapshotLimit(stored *wire.SnapshotRecord) (limit int, scope string) {
	switch {
	case stored.HeldTenantId == 0:
		return maxClusterSnapshotCount, "the whole cluster"
	case stored.IsFromTenantToken:
		return maxTenantSnapshotCount, fmt.Sprintf("tenant %d by its own tokens", stored.HeldTenantId)
	default:
		return maxTenantSnapshotCount, fmt.Sprintf("tenant %d", stored.HeldTenantId)
	}
}
