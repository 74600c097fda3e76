package catalog

// A write by name with an idempotency key may repeat one that the previous tenant of that name has applied (N3).
// That attempt is below the predecessor's deleted_at, so its idempotency key has expired once the safe point has passed deleted_at.

import (
	"cmp"
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// findPredecessorDeletion returns the wire.Tenant.PredecessorDeletedAt for a free name, which is the timestamp of its tombstone.
// A history omits only a tombstone at or below the catalog's watermark, which the safe point has passed.
func (t *transaction) findPredecessorDeletion(name string) uint64 {
	if t.err != nil || t.root.ClusterVersion.GetState().Active < clusterversion.Extended {
		return 0
	}
	history := t.catalog.sendRequest(t.ctx, &wire.Request{
		Operation: wire.Operation_OPERATION_HISTORY, TenantId: uint64(keyspace.CatalogTenant), Key: []byte(namePrefix + name),
		At: uint64(t.readAt), Limit: 1,
	})
	if t.err = history.Err(); len(history.Items) == 0 {
		return 0
	}
	if safePoint, _ := getRecord[wire.SafePoint](t, safePointKey); history.Items[0].Timestamp <= safePoint.GetTimestamp() {
		return 0
	}
	return history.Items[0].Timestamp
}

// clearExpiredPredecessors clears each PredecessorDeletedAt that the safe point had passed at timestamp readAt.
func (c *Catalog) clearExpiredPredecessors(ctx context.Context, readAt hlc.Timestamp, tenants ...*wire.Tenant) error {
	if !slices.ContainsFunc(tenants, func(tenant *wire.Tenant) bool { return tenant.PredecessorDeletedAt != 0 }) {
		return nil
	}
	item, _, err := c.readItem(ctx, safePointKey, readAt, 0)
	safePoint, decodeErr := decodeItem[wire.SafePoint](item)
	for _, tenant := range tenants {
		if tenant.PredecessorDeletedAt <= safePoint.GetTimestamp() {
			tenant.PredecessorDeletedAt = 0
		}
	}
	return cmp.Or(err, decodeErr)
}
