package core

import (
	"math"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// directoryLifetime is how long one encoding of the directory's first page answers all requests, and separates two listings of the local replicas.
const directoryLifetime = 100 * time.Millisecond

// directoryCache makes the cost of encoding the first page independent of the number of clients.
type directoryCache struct {
	mutex sync.Mutex
	// firstPages is by the page's size limit.
	firstPages map[int]directoryPage
	expiresAt  time.Time
}

// directoryPage is shared by responses, and never modified.
type directoryPage struct{ value, resumeKey []byte }

func (c *incarnation) encodeDirectory(request *wire.Request) *wire.Response {
	if length := len(request.Key); length > 0 && length < keyspace.PrefixBytes {
		return wire.Refusef(wire.Code_CODE_INVALID_ARGUMENT, "the directory's start key has %d bytes, expected 0 or at least %d", length, keyspace.PrefixBytes)
	}
	limitBytes := min(int(request.Limit), router.DirectoryPageBytes)
	if request.Limit == 0 { // A client of cluster version 2 reads only one page.
		limitBytes = math.MaxInt
	}
	var page directoryPage
	if len(request.Key)+len(request.EndKey) == 0 {
		page = c.getFirstPage(limitBytes)
	} else {
		page = c.lookUpRoutes(keyspace.FullSpan().Intersect(keyspace.Span{Start: request.Key, End: request.EndKey}), limitBytes, request.OmitOtherNodes)
	}
	return &wire.Response{Value: page.value, ResumeKey: page.resumeKey}
}

func (c *incarnation) getFirstPage(limitBytes int) directoryPage {
	cache := &c.directoryCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	c.learnLocalRoutes()
	page, isCached := cache.firstPages[limitBytes]
	if !isCached {
		directory, resumeKey := c.node.router.ExportDirectoryPage(keyspace.FullSpan(), limitBytes)
		page = directoryPage{value: wire.Marshal(directory), resumeKey: resumeKey}
		cache.firstPages[limitBytes] = page
	}
	return page
}

// learnLocalRoutes gives the router the routes of all local replicas, at most once in directoryLifetime. It requires the cache's mutex.
func (c *incarnation) learnLocalRoutes() {
	n, cache := c.node, &c.directoryCache
	if n.config.Runtime.Now().Before(cache.expiresAt) {
		return
	}
	local := &wire.Directory{}
	for _, replica := range c.store.ListReplicas() {
		local.Routes = append(local.Routes, replica.Route)
	}
	n.router.Learn(local)
	cache.firstPages, cache.expiresAt = map[int]directoryPage{}, n.config.Runtime.Now().Add(directoryLifetime)
}

// lookUpRoutes visits only the local replicas of the routes that it returns, because clients send lookups steadily.
// They know their leaders and members before the controller tells this node. Only a gap needs the list of all.
func (c *incarnation) lookUpRoutes(span keyspace.Span, limitBytes int, omitsOtherNodes bool) directoryPage {
	shardRouter, local := c.node.router, &wire.Directory{}
	directory, resumeKey := shardRouter.ExportDirectoryPage(span, limitBytes)
	for _, route := range directory.Routes {
		if replica, hasReplica := c.store.GetReplica(route.Shard.ID()); hasReplica {
			local.Routes = append(local.Routes, replica.Route)
		}
	}
	shardRouter.Learn(local)
	if shardRouter.HasGap(span.Intersect(keyspace.Span{End: resumeKey})) {
		c.directoryCache.mutex.Lock()
		c.learnLocalRoutes()
		c.directoryCache.mutex.Unlock()
	}
	if directory, resumeKey = shardRouter.ExportDirectoryPage(span, limitBytes); omitsOtherNodes {
		router.OmitOtherNodes(directory)
	}
	return directoryPage{value: wire.Marshal(directory), resumeKey: resumeKey}
}
