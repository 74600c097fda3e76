package reporting

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// TenantLoads is by tenant ID.
type TenantLoads map[uint64]*wire.TenantLoad

// Add adds to the load of tenant, unless that is the catalog.
func (l TenantLoads) Add(tenant uint64, rate float32, sizeBytes uint64) {
	if tenant == uint64(keyspace.CatalogTenant) {
		return
	}
	load := l[tenant]
	if load == nil {
		load = &wire.TenantLoad{TenantId: tenant}
		l[tenant] = load
	}
	load.RequestRate += rate
	load.SizeBytes += sizeBytes
}

// ListByID returns the loads in ascending order of the tenant ID.
func (l TenantLoads) ListByID() []*wire.TenantLoad {
	return slices.SortedFunc(maps.Values(l), func(a, b *wire.TenantLoad) int { return cmp.Compare(a.TenantId, b.TenantId) })
}

// SelectHighest returns at most count of the elements with a positive key, highest first. Ties keep their order.
func SelectHighest[T any, K uint64 | float32 | float64](elements []T, count int, getKey func(T) K) (highest []T) {
	for _, element := range elements {
		key, index := getKey(element), len(highest)
		for index > 0 && getKey(highest[index-1]) < key {
			index--
		}
		if key > 0 && index < count {
			highest = slices.Insert(highest[:min(len(highest), count-1)], index, element)
		}
	}
	return highest
}
