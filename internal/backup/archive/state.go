package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// visitVersions passes visit the versions of span at or below plan.Timestamp, in any order.
func (a *Archive) visitVersions(ctx context.Context, runtime task.Runtime, plan *Plan, span keyspace.Span, visit func(*wire.Item)) error {
	return plan.VisitBatches(ctx, func(section *wire.Section) bool { return Overlaps(section, span) }, func(sections []*wire.Section) error {
		for batch := range slices.Chunk(sections, readConcurrency) {
			pages, errs := make([][]*wire.Item, len(batch)), make([]error, len(batch))
			task.RunParallel(runtime, len(batch), len(batch), func(index int) { pages[index], errs[index] = a.ReadSection(ctx, batch[index]) })
			if err := cmp.Or(errs...); err != nil {
				return err
			}
			for _, item := range slices.Concat(pages...) {
				if item.Timestamp <= uint64(plan.Timestamp) && span.Contains(keyspace.TenantID(item.TenantId), item.Key) {
					visit(item)
				}
			}
		}
		return nil
	})
}

// ReadState returns the values of span at plan.Timestamp, in key order. It keeps them all in memory.
func (a *Archive) ReadState(ctx context.Context, runtime task.Runtime, plan *Plan, span keyspace.Span) ([]*wire.Item, error) {
	newest := map[string]*wire.Item{}
	err := a.visitVersions(ctx, runtime, plan, span, func(item *wire.Item) {
		if key := string(makeKey(item)); item.Timestamp > newest[key].GetTimestamp() {
			newest[key] = item
		}
	})
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(newest), CompareItems), (*wire.Item).GetDeleted), nil
}

// FindLastTimestamp returns the newest restorable timestamp at which a tenant had name and, unless it is 0, id. It returns 0 if there is none.
func (a *Archive) FindLastTimestamp(ctx context.Context, runtime task.Runtime, name string, id uint64) (last hlc.Timestamp, err error) {
	key := keyspace.TenantNamePrefix + name
	err = a.VisitGenerations(ctx, runtime, func(plan *Plan, window Window) (bool, error) {
		var versions []*wire.Item
		err := a.visitVersions(ctx, runtime, plan, keyspace.UserSpan(keyspace.CatalogTenant, []byte(key), []byte(key+"\x00")), func(item *wire.Item) {
			versions = append(versions, item.CloneVT()) // item would keep the buffer of its whole section.
		})
		slices.SortFunc(versions, CompareItems)
		end := plan.Timestamp
		for _, version := range slices.Backward(versions) {
			tenant := &wire.Tenant{}
			if !version.Deleted && tenant.UnmarshalVT(version.Value) == nil && (id == 0 || id == tenant.Id) {
				reach := min(end, hlc.Timestamp(plan.last.getReach([]keyspace.Span{keyspace.TenantSpan(keyspace.TenantID(tenant.Id))})))
				if reach >= max(window.From, hlc.Timestamp(version.Timestamp)) {
					last = reach
					break
				}
			}
			end = hlc.Timestamp(version.Timestamp) - 1
		}
		return last == 0, err
	})
	return last, err
}

// Catalog is the source's metadata at a plan's timestamp.
type Catalog struct {
	// Tenants are in name order. A version of any other tenant ID is not part of the state.
	Tenants  []*wire.Tenant
	Settings *wire.Settings
}

// ReadCatalog returns the tenants, their rate limits and the retention at plan.Timestamp.
func (a *Archive) ReadCatalog(ctx context.Context, runtime task.Runtime, plan *Plan) (*Catalog, error) {
	items, err := a.ReadState(ctx, runtime, plan, keyspace.TenantSpan(keyspace.CatalogTenant))
	if err != nil {
		return nil, err
	}
	catalog := &Catalog{Settings: &wire.Settings{}}
	for _, item := range items {
		if string(item.Key) == keyspace.SettingsKey {
			err = catalog.Settings.UnmarshalVT(item.Value)
		} else if bytes.HasPrefix(item.Key, []byte(keyspace.TenantNamePrefix)) {
			tenant := &wire.Tenant{}
			err = tenant.UnmarshalVT(item.Value)
			tenant.CreatedAt = cmp.Or(tenant.CreatedAt, item.Timestamp)
			catalog.Tenants = append(catalog.Tenants, tenant)
		}
		if err != nil {
			return nil, describeDamage(fmt.Sprintf("the catalog's key %q", item.Key), "cannot be decoded: %v", err)
		}
	}
	return catalog, nil
}
