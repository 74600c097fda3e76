package router

import (
	"slices"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// DirectoryPageBytes is the size of routes at which a page of the directory ends.
const DirectoryPageBytes = 1 << 20

// ExportDirectoryPage is Directory with only the catalog's route and those that overlap span, whose Start is a valid key.
// The page ends once it has limitBytes of the latter. resumeKey is then the next page's Start, which lies in span.
func (r *Router) ExportDirectoryPage(span keyspace.Span, limitBytes int) (page *wire.Directory, resumeKey keyspace.Key) {
	page = &wire.Directory{ClusterId: r.GetClusterID(), Nodes: r.ListNodes(), RemovedNodeIds: r.cache.listRemovedNodeIDs()}
	tree, byteCount := r.cache.routes.Load(), 0
	if !span.IsEmpty() {
		visitOverlapping(tree, span, func(route *wire.Route) bool {
			if byteCount >= limitBytes {
				resumeKey = route.Shard.StartKey
				return false
			}
			page.Routes, byteCount = append(page.Routes, route), byteCount+route.SizeVT()
			return true
		})
	}
	if catalog := findInTree(tree, keyspace.CatalogTenant, nil); catalog != nil && !slices.Contains(page.Routes, catalog) {
		page.Routes = slices.Insert(page.Routes, 0, catalog)
	}
	return page, resumeKey
}

// OmitOtherNodes leaves in page only the nodes that its routes name.
func OmitOtherNodes(page *wire.Directory) {
	isNamed := map[uint64]bool{}
	for _, route := range page.Routes {
		for _, replica := range route.Shard.Replicas {
			isNamed[replica.NodeId] = true
		}
	}
	page.Nodes, page.RemovedNodeIds = slices.DeleteFunc(page.Nodes, func(node *wire.Node) bool { return !isNamed[node.Id] }), nil
}
