package core

import (
	"math"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// The routes of the local replicas, and an encoding of the directory's first page, answer all requests
// for directoryLifetime. That rises to lifetimePerReplica for each replica, about 30 times what it costs to list.
const (
	directoryLifetime  = 100 * time.Millisecond
	lifetimePerReplica = 50 * time.Microsecond
)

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
	page := c.getDirectoryPage(keyspace.Span{Start: request.Key, End: request.EndKey}, limitBytes, request.OmitOtherNodes)
	return &wire.Response{Value: page.value, ResumeKey: page.resumeKey}
}

// getDirectoryPage takes a span whose Start may be empty.
func (c *incarnation) getDirectoryPage(span keyspace.Span, limitBytes int, omitsOtherNodes bool) directoryPage {
	n, cache := c.node, &c.directoryCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if !n.config.Runtime.Now().Before(cache.expiresAt) {
		local := &wire.Directory{}
		for _, replica := range c.store.ListReplicas() {
			local.Routes = append(local.Routes, replica.Route)
		}
		n.router.Learn(local)
		cache.firstPages, cache.expiresAt = map[int]directoryPage{}, n.config.Runtime.Now().Add(max(directoryLifetime, time.Duration(len(local.Routes))*lifetimePerReplica))
	}
	isFirstPage := len(span.Start) == 0 && len(span.End) == 0 && !omitsOtherNodes
	if page, isCached := cache.firstPages[limitBytes]; isCached && isFirstPage {
		return page
	}
	directory, resumeKey := n.router.ExportDirectoryPage(keyspace.FullSpan().Intersect(span), limitBytes)
	if omitsOtherNodes {
		router.OmitOtherNodes(directory)
	}
	page := directoryPage{value: wire.Marshal(directory), resumeKey: resumeKey}
	if isFirstPage {
		cache.firstPages[limitBytes] = page
	}
	return page
}
