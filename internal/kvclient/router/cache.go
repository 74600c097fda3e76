package router

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const routeTreeDegree = 16

// routeItem orders routes by start key. The key is stored in two parts, so a lookup allocates nothing.
type routeItem struct {
	prefix  uint64
	userKey []byte
	route   *wire.Route
}

func makeItem(key keyspace.Key, route *wire.Route) routeItem {
	return routeItem{prefix: binary.BigEndian.Uint64(key), userKey: key.UserKey(), route: route}
}

func isItemLess(a, b routeItem) bool {
	if a.prefix != b.prefix {
		return a.prefix < b.prefix
	}
	return bytes.Compare(a.userKey, b.userKey) < 0
}

type routeTree = btree.BTreeG[routeItem]

// cache is the router's copy of the directory. Readers take no lock: a writer publishes
// a copy-on-write clone of the tree, which costs O(log n) for each changed route.
type cache struct {
	// routes do not overlap, and may leave gaps. A published tree, map, route or node is immutable.
	routes atomic.Pointer[routeTree]
	nodes  atomic.Pointer[map[keyspace.NodeID]*wire.Node]

	mutex     sync.Mutex
	writable  *routeTree
	clusterID string
	// removedNodes keeps a peer with an older address book from adding these nodes again.
	removedNodes map[keyspace.NodeID]bool
	// handleAddressChange is nil unless Router.InterceptAddressChanges has set it.
	handleAddressChange func(*wire.Node)
}

func newCache() *cache {
	c := &cache{writable: btree.NewG(routeTreeDegree, isItemLess), removedNodes: map[keyspace.NodeID]bool{}}
	c.routes.Store(c.writable.Clone())
	c.nodes.Store(&map[keyspace.NodeID]*wire.Node{})
	return c
}

// findRoute returns the route of the shard that holds userKey, or nil.
func (c *cache) findRoute(tenant keyspace.TenantID, userKey []byte) *wire.Route {
	return findInTree(c.routes.Load(), tenant, userKey)
}

func findInTree(tree *routeTree, tenant keyspace.TenantID, userKey []byte) (found *wire.Route) {
	var buffer [keyspace.PrefixBytes]byte
	pivot := routeItem{prefix: binary.BigEndian.Uint64(keyspace.AppendKey(buffer[:0], tenant, nil)), userKey: userKey}
	tree.DescendLessOrEqual(pivot, func(item routeItem) bool {
		if item.route.Shard.Span().Contains(tenant, userKey) {
			found = item.route
		}
		return false
	})
	return found
}

// listOverlapping returns the routes that overlap a non-empty span, in key order.
func listOverlapping(tree *routeTree, span keyspace.Span) (routes []*wire.Route) {
	// A new client inserts the directory in key order, and needs no search.
	if last, exists := tree.Max(); !exists || (len(last.route.Shard.EndKey) > 0 && bytes.Compare(last.route.Shard.EndKey, span.Start) <= 0) {
		return nil
	}
	visitOverlapping(tree, span, func(route *wire.Route) bool {
		routes = append(routes, route)
		return true
	})
	return routes
}

// visitOverlapping passes the routes of listOverlapping to visit, until that returns false.
func visitOverlapping(tree *routeTree, span keyspace.Span, visit func(*wire.Route) bool) {
	start := span.Start
	if first := findInTree(tree, start.Tenant(), start.UserKey()); first != nil {
		start = first.Shard.StartKey
	}
	tree.AscendGreaterOrEqual(makeItem(start, nil), func(item routeItem) bool {
		return item.route.Shard.Span().Overlaps(span) && visit(item.route)
	})
}

func (c *cache) findAddress(node keyspace.NodeID) (string, bool) {
	address := (*c.nodes.Load())[node].GetAddress()
	return address, address != ""
}

func (c *cache) listNodes() []*wire.Node {
	return slices.SortedFunc(maps.Values(*c.nodes.Load()), func(a, b *wire.Node) int { return cmp.Compare(a.Id, b.Id) })
}

func (c *cache) listRemovedNodeIDs() (ids []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id := range c.removedNodes {
		ids = append(ids, uint64(id))
	}
	slices.Sort(ids)
	return ids
}

func (c *cache) getClusterID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.clusterID
}

func (c *cache) exportDirectory() *wire.Directory {
	directory := &wire.Directory{ClusterId: c.getClusterID(), Nodes: c.listNodes()}
	c.routes.Load().Ascend(func(item routeItem) bool {
		directory.Routes = append(directory.Routes, item.route)
		return true
	})
	return directory
}

func (c *cache) mergeDirectory(directory *wire.Directory) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if id := directory.GetClusterId(); c.clusterID == "" {
		c.clusterID = id
	} else if id != "" && id != c.clusterID {
		return fmt.Errorf("cluster ID is %.64q, expected %.64q", id, c.clusterID)
	}
	c.removeNodes(directory.GetRemovedNodeIds())
	c.mergeNodes(directory.GetNodes())
	for _, route := range directory.GetRoutes() {
		if isRouteValid(route) {
			c.insertRoute(route)
		}
	}
	c.routes.Store(c.writable.Clone())
	return nil
}

func (c *cache) removeNodes(ids []uint64) {
	if len(ids) == 0 {
		return
	}
	remaining := maps.Clone(*c.nodes.Load())
	for _, id := range ids {
		c.removedNodes[keyspace.NodeID(id)] = true
		delete(remaining, keyspace.NodeID(id))
	}
	c.nodes.Store(&remaining)
}

func (c *cache) mergeNodes(nodes []*wire.Node) {
	merged, isCopy := *c.nodes.Load(), false
	for _, node := range nodes {
		id := keyspace.NodeID(node.GetId())
		known := merged[id]
		if known != nil && known.Address != node.Address && c.handleAddressChange != nil {
			c.handleAddressChange(node)
			continue
		}
		if id == 0 || c.removedNodes[id] || (known != nil && known.StartCount >= node.StartCount) {
			continue
		}
		if !isCopy {
			merged, isCopy = maps.Clone(merged), true
		}
		merged[id] = node
	}
	c.nodes.Store(&merged)
}

// mergeRoute learns the route of one response. It takes no lock if the route is not news.
func (c *cache) mergeRoute(route *wire.Route) {
	if !isRouteValid(route) {
		return
	}
	start := route.Shard.Span().Start
	if known := c.findRoute(start.Tenant(), start.UserKey()); known != nil && combineRoutes(known, route) == known {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.insertRoute(route.CloneVT()) // The original may alias a large receive buffer.
	c.routes.Store(c.writable.Clone())
}

// setLeader records that node has just answered as shard's leader, in an unknown term.
func (c *cache) setLeader(shard *wire.Descriptor, node keyspace.NodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, found := c.writable.Get(makeItem(shard.StartKey, nil))
	if !found || item.route.Shard.ShardId != shard.ShardId || item.route.LeaderNodeId == uint64(node) {
		return
	}
	item.route = &wire.Route{Shard: item.route.Shard, LeaderNodeId: uint64(node), Term: item.route.Term}
	c.writable.ReplaceOrInsert(item)
	c.routes.Store(c.writable.Clone())
}

// insertRoute replaces the routes that route overlaps, unless one of them is newer.
func (c *cache) insertRoute(route *wire.Route) {
	overlapping := listOverlapping(c.writable, route.Shard.Span())
	for _, known := range overlapping {
		combined := combineRoutes(known, route)
		// If only the leader hint is newer, combined has the span of known, and cannot replace any other route.
		if combined == known || (combined.Shard == known.Shard && len(overlapping) > 1) {
			return
		}
		route = combined
	}
	c.overwriteRoutes(overlapping, route)
}

// trustSoleVoter takes the route in a redirect from node whatever its generation, if node is the shard's only replica.
// No other node can know better, and the cached route may be from before a restore of that node's disk.
func (c *cache) trustSoleVoter(node keyspace.NodeID, route *wire.Route) {
	if !isRouteValid(route) || len(route.Shard.Replicas) != 1 || route.Shard.Replicas[0].Node() != node {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.overwriteRoutes(listOverlapping(c.writable, route.Shard.Span()), route.CloneVT())
	c.routes.Store(c.writable.Clone())
}

func (c *cache) overwriteRoutes(overlapping []*wire.Route, route *wire.Route) {
	for _, known := range overlapping {
		c.writable.Delete(makeItem(known.Shard.StartKey, nil))
		c.keepRemainder(known, keyspace.Span{Start: known.Shard.StartKey, End: route.Shard.StartKey})
		if end := route.Shard.EndKey; len(end) > 0 {
			c.keepRemainder(known, keyspace.Span{Start: end, End: known.Shard.EndKey})
		}
	}
	c.writable.ReplaceOrInsert(makeItem(route.Shard.StartKey, route))
}

// keepRemainder keeps an outdated route for the part of its span that no newer one covers. After a
// split its nodes hold both halves, and redirect at once, where a gap would wait for the directory.
func (c *cache) keepRemainder(known *wire.Route, remainder keyspace.Span) {
	if !remainder.IsEmpty() {
		clipped := known.CloneVT()
		clipped.Shard.StartKey, clipped.Shard.EndKey = remainder.Start, remainder.End
		c.writable.ReplaceOrInsert(makeItem(remainder.Start, clipped))
	}
}

// combineRoutes returns the newer descriptor of two overlapping routes with the newer leader hint
// of that shard. It returns known itself if incoming adds nothing.
func combineRoutes(known, incoming *wire.Route) *wire.Route {
	hasNewerShard := incoming.Shard.Generation > known.Shard.Generation
	hasNewerLeader := hasNewerShard
	if incoming.Shard.ShardId == known.Shard.ShardId {
		hasNewerLeader = incoming.Term > known.Term ||
			(incoming.Term == known.Term && known.LeaderNodeId == 0 && incoming.LeaderNodeId != 0)
	}
	switch {
	case hasNewerShard && hasNewerLeader:
		return incoming
	case hasNewerShard:
		return &wire.Route{Shard: incoming.Shard, LeaderNodeId: known.LeaderNodeId, Term: known.Term}
	case hasNewerLeader:
		return &wire.Route{Shard: known.Shard, LeaderNodeId: incoming.LeaderNodeId, Term: incoming.Term}
	default:
		return known
	}
}

func isRouteValid(route *wire.Route) bool {
	shard := route.GetShard()
	return len(shard.GetStartKey()) >= keyspace.PrefixBytes &&
		(len(shard.EndKey) == 0 || len(shard.EndKey) >= keyspace.PrefixBytes) && !shard.Span().IsEmpty()
}
