package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// AddTenants gives each shard the names of the tenants of its span, and a fence for each deletion that has begun there (S8).
// The later steps of a deletion reach the shard itself, because they fail until it exists.
func (c *Catalog) AddTenants(ctx context.Context, shards []*wire.RebuiltShard) error {
	item, at, err := c.readItem(ctx, rootKey, 0, 0)
	if err != nil {
		return err
	}
	root, err := decodeItem[wire.CatalogRoot](item)
	if err != nil {
		return err
	}
	if root.IsRestoring() {
		return wire.Errorf(wire.Code_CODE_CONDITION_FAILED, "the cluster's restore is incomplete: restore into a new cluster")
	}
	tenants, err := readRecords[wire.Tenant](ctx, c, tenantPrefix, at)
	if err != nil {
		return err
	}
	deletions, err := readRecords[wire.DeletionRecord](ctx, c, deletionPrefix, at)
	if err != nil {
		return err
	}
	grouped, err := readRecords[wire.Tenant](ctx, c, groupedPrefix, at)
	if err != nil {
		return err
	}
	for _, id := range listIssuedIDs(root, grouped) {
		tenant, deletion := tenants[makeIDKey(tenantPrefix, id)], deletions[makeIDKey(deletionPrefix, id)]
		span := keyspace.TenantSpan(keyspace.TenantID(id))
		for _, shard := range shards {
			switch {
			case !shard.Shard.Span().Overlaps(span) || deletion.GetDueRunningNs() != 0:
			case deletion != nil && !deletion.Committed:
				shard.Fences = append(shard.Fences, &wire.Fence{TenantId: id})
			case tenant == nil:
				shard.Fences = append(shard.Fences, &wire.Fence{TenantId: id, DeletedAt: uint64(at)})
			default:
				shard.TenantNames = append(shard.TenantNames, tenant.Name)
			}
		}
	}
	return nil
}

// listIssuedIDs returns every tenant ID that was ever issued, in that order. records are those of recordIssuedID, by key.
func listIssuedIDs(root *wire.CatalogRoot, records map[string]*wire.Tenant) (ids []uint64) {
	lastConsecutive := root.GetLastConsecutiveTenantID()
	for sequence := uint64(1); sequence <= lastConsecutive; sequence++ {
		ids = append(ids, cmp.Or(records[makeIDKey(groupedPrefix, sequence)].GetId(), sequence))
	}
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if id := records[key].Id; keyspace.TenantID(id).Sequence() > lastConsecutive {
			ids = append(ids, id)
		}
	}
	return ids
}

// EndReservations begins the deletion of each reserved tenant ID that overlaps one of shards, so that a
// restore whose writes a rebuild may lose cannot publish its tenant. It must precede AddTenants, which fences them.
func (c *Catalog) EndReservations(ctx context.Context, shards []*wire.RebuiltShard) error {
	items, err := c.scanPrefix(ctx, deletionPrefix, 0)
	if err != nil {
		return err
	}
	deletions, err := decodeItems[wire.DeletionRecord](items)
	if err != nil {
		return err
	}
	for _, deletion := range deletions {
		span := keyspace.TenantSpan(keyspace.TenantID(deletion.TenantId))
		if deletion.DueRunningNs == 0 || !slices.ContainsFunc(shards, func(shard *wire.RebuiltShard) bool { return shard.Shard.Span().Overlaps(span) }) {
			continue
		}
		c.config.Logger.Warn("a rebuild ends the restore of a tenant", "tenant_id", deletion.TenantId)
		if err := c.endReservation(ctx, keyspace.TenantID(deletion.TenantId), false); err != nil {
			return err
		}
	}
	return nil
}

// readRecords returns the records that have prefix at timestamp at, by key.
func readRecords[T any, P recordPointer[T]](ctx context.Context, c *Catalog, prefix string, at hlc.Timestamp) (map[string]P, error) {
	items, err := c.scanPrefix(ctx, prefix, at)
	if err != nil {
		return nil, err
	}
	decoded, err := decodeItems[T, P](items)
	records := make(map[string]P, len(decoded))
	for index, record := range decoded {
		records[string(items[index].Key)] = record
	}
	return records, err
}
