package router

import (
	"context"
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// ScanAppliedCatalog returns one page of the catalog's keys in [start, end) from each replica that answers before ctx's
// deadline. It needs no majority. Every item is committed, but may have been overwritten or deleted since.
func (r *Router) ScanAppliedCatalog(ctx context.Context, start, end []byte) []*wire.Response {
	replicas := r.cache.findRoute(keyspace.CatalogTenant, start).GetShard().GetReplicas()
	pages := make([]*wire.Response, len(replicas))
	task.RunParallel(r.runtime, len(replicas), len(replicas), func(index int) {
		pages[index] = r.DoOnNode(ctx, replicas[index].Node(), &wire.Request{
			Operation: wire.Operation_OPERATION_SCAN_APPLIED_CATALOG, Key: start, EndKey: end,
		})
	})
	return slices.DeleteFunc(pages, func(page *wire.Response) bool { return page.Code != wire.Code_CODE_OK })
}
