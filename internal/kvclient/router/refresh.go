package router

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// A router holds the routes that its requests have needed. Redirects correct most of them, and a lookup in a node's
// copy of the directory fills a gap or replaces a route that leads nowhere: see journal/decisions/route-lookups.md.

const (
	// minRefreshInterval separates equal lookups for requests that have no route at all.
	minRefreshInterval = 25 * time.Millisecond
	// staleRefreshInterval separates equal lookups for requests whose route may be stale.
	staleRefreshInterval = 500 * time.Millisecond
	// lookupHistory is how long a finished lookup is remembered, so that a repeat asks another node.
	lookupHistory = 4 * staleRefreshInterval
	// directoryTimeout is the shortest timeout for one page.
	directoryTimeout = 2 * time.Second
	// maxRefreshAttempts is the most nodes that one lookup asks.
	maxRefreshAttempts = 4
	// lookupPageBytes holds about 100 routes, which are all those of a small cluster.
	lookupPageBytes = 8 << 10
	// A larger cluster takes longer to replace, and its list of nodes costs more. The period of
	// RefreshPeriodically is therefore refreshPeriodPerNode for each node, and at least minRefreshPeriod.
	minRefreshPeriod     = 2 * time.Second
	refreshPeriodPerNode = 250 * time.Millisecond
)

// lookup asks for the routes of span. One that starts at the first key also asks for all nodes.
type lookup struct {
	id   lookupID
	span keyspace.Span
	// isForGap is set if the cache has no route for span.Start. Once it has, an equal lookup is for another key, and no repeat.
	isForGap bool
}

// lookupID is equal for lookups that one fetch may serve.
type lookupID struct {
	// start is the key that begins the tenant, the shard or the span. Only a span has an end.
	start, end string
	// isComplete fetches every page, and not only a first one of lookupPageBytes.
	isComplete bool
}

var (
	catalogEnd = keyspace.TenantSpan(keyspace.CatalogTenant).End
	// nodeLookup fetches the nodes and the catalog's route, and initialLookup also the first page of the other routes.
	nodeLookup    = lookup{id: lookupID{end: string(catalogEnd)}, span: keyspace.Span{End: catalogEnd}}
	initialLookup = lookup{}
)

// makeShardLookup asks for the present routes of request's key and the later keys of route.
func makeShardLookup(request *wire.Request, route *wire.Route) lookup {
	start := keyspace.MakeKey(keyspace.TenantID(request.TenantId), request.Key)
	return lookup{id: lookupID{start: string(route.Shard.StartKey)}, span: keyspace.Span{Start: start, End: route.Shard.EndKey}}
}

// makeGapLookup asks for the routes of request's key and the later keys of its tenant.
func (r *Router) makeGapLookup(request *wire.Request) lookup {
	if r.cache.findRoute(keyspace.CatalogTenant, nil) == nil {
		return initialLookup
	}
	tenant := keyspace.TenantID(request.TenantId)
	return lookup{id: lookupID{start: string(keyspace.MakeKey(tenant, nil))}, span: keyspace.UserSpan(tenant, request.Key, nil), isForGap: true}
}

// refresh is one execution of a lookup, shared by all requests that wait for it.
type refresh struct {
	finished task.Signal
	// finishedAt is zero until then. The refresher's mutex guards it. err is written before finished is set.
	finishedAt time.Time
	err        error
}

// refresher runs one refresh at a time for each lookupID.
type refresher struct {
	config Config
	cache  *cache
	// addressIndex selects the address to ask. It stays while that node answers, so lookups open no further connections.
	addressIndex atomic.Uint64
	// timeout is a time.Duration that bounds a page.
	timeout atomic.Int64

	mutex sync.Mutex
	// refreshes holds the running ones, and those that had finished less than lookupHistory before prunedAt, or since.
	refreshes map[lookupID]*refresh
	prunedAt  time.Time
	lastError error
}

func newRefresher(config Config, cache *cache) *refresher {
	config.Seeds = slices.Clone(config.Seeds)
	r := &refresher{config: config, cache: cache, refreshes: map[lookupID]*refresh{}}
	r.addressIndex.Store(config.Runtime.Uint64())
	r.timeout.Store(int64(directoryTimeout))
	return r
}

// RefreshPeriodically fetches the nodes until ctx is done, so that a router without requests
// learns of new nodes before all the nodes that it knows are gone.
func (r *Router) RefreshPeriodically(ctx context.Context) {
	for {
		period := minRefreshPeriod
		if r.refresher.getLastError() == nil {
			period = max(period, time.Duration(r.CountNodes())*refreshPeriodPerNode)
		}
		if r.runtime.Sleep(ctx, period-task.RandomDuration(r.runtime, period/4)) != nil {
			return
		}
		r.refresher.addressIndex.Add(1) // A node that is cut off still answers, with an old list.
		if started := r.refresher.start(nodeLookup, minRefreshInterval); started != nil {
			_ = started.finished.Wait(ctx) // Sleep reports a cancellation.
		}
	}
}

// RefreshNodes fetches the nodes and the first routes from one node. It retries until ctx's deadline.
func (r *Router) RefreshNodes(ctx context.Context) error { return r.retryLookup(ctx, initialLookup) }

// Refresh is RefreshNodes with the routes of all shards.
func (r *Router) Refresh(ctx context.Context) error {
	return r.retryLookup(ctx, lookup{id: lookupID{isComplete: true}})
}

func (r *Router) retryLookup(ctx context.Context, requested lookup) error {
	ctx, cancel := r.WithDefaultTimeout(ctx)
	defer cancel()
	cause := errors.New("no node has answered")
	for {
		if refresh := r.refresher.start(requested, minRefreshInterval); refresh != nil && refresh.finished.Wait(ctx) == nil {
			cause = refresh.err
			if cause == nil {
				return nil
			}
		}
		if refusal, _ := errors.AsType[*wire.Error](cause); refusal != nil && refusal.Code == wire.Code_CODE_UNAUTHENTICATED {
			return refusal
		}
		if errors.Is(cause, ErrClosed) {
			return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "%v", ErrClosed)
		}
		if err := r.runtime.Sleep(ctx, minRefreshInterval); err != nil {
			return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "fetching the directory: %v: %v", err, cause)
		}
	}
}

// ClearRoutes empties the cache except for the nodes, so that the next requests look up their routes.
func (r *Router) ClearRoutes() {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	r.cache.writable.Clear(false)
	r.cache.routes.Store(r.cache.writable.Clone())
}

// start returns the running refresh of an equal lookup, or starts one. It returns nil if the last one finished less than interval ago.
func (r *refresher) start(requested lookup, interval time.Duration) *refresh {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	runtime, now := r.config.Runtime, r.config.Runtime.Now()
	if now.Sub(r.prunedAt) >= lookupHistory {
		r.prunedAt = now
		maps.DeleteFunc(r.refreshes, func(_ lookupID, old *refresh) bool {
			return !old.finishedAt.IsZero() && now.Sub(old.finishedAt) >= lookupHistory
		})
	}
	switch previous := r.refreshes[requested.id]; {
	case previous == nil:
	case previous.finishedAt.IsZero():
		return previous
	case now.Sub(previous.finishedAt) < interval:
		return nil
	case previous.err == nil: // The answer may have been incomplete or stale.
		r.addressIndex.Add(1)
	}
	current := &refresh{finished: runtime.NewSignal()}
	r.refreshes[requested.id] = current
	runtime.Go(func() {
		current.err = r.fetchFromAnyNode(requested)
		r.mutex.Lock()
		current.finishedAt, r.lastError = runtime.Now(), current.err
		if start := requested.span.Start; requested.isForGap && r.cache.findRoute(start.Tenant(), start.UserKey()) != nil {
			delete(r.refreshes, requested.id)
		}
		r.mutex.Unlock()
		current.finished.Set()
	})
	return current
}

func (r *refresher) getLastError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.lastError
}

// listAddresses returns the seeds, and then the other cached nodes.
func (r *refresher) listAddresses() []string {
	addresses := slices.Clone(r.config.Seeds)
	for _, node := range r.cache.listNodes() {
		if !slices.Contains(r.config.Seeds, node.Address) {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}

func (r *refresher) fetchFromAnyNode(requested lookup) error {
	addresses := r.listAddresses()
	err := errors.New("no node address is known")
	for attempt, first := uint64(0), r.addressIndex.Load(); attempt < min(uint64(len(addresses)), maxRefreshAttempts); attempt++ {
		address := addresses[(first+attempt)%uint64(len(addresses))]
		if err = r.fetchDirectory(address, requested); err == nil {
			return nil
		}
		r.addressIndex.CompareAndSwap(first+attempt, first+attempt+1)
		err = fmt.Errorf("node at %s: %w", address, err)
	}
	return err
}

// fetchDirectory merges each page as it arrives.
func (r *refresher) fetchDirectory(address string, requested lookup) error {
	limitBytes := uint32(lookupPageBytes)
	if requested.id.isComplete {
		limitBytes = DirectoryPageBytes
	}
	for span := requested.span; ; {
		response, err := r.fetchPage(address, span, limitBytes)
		if err != nil {
			return err
		}
		directory := &wire.Directory{}
		if err := directory.UnmarshalVT(response.Value); err != nil {
			return fmt.Errorf("decoding the directory: %w", err)
		}
		if err := r.cache.mergeDirectory(directory); err != nil || !requested.id.isComplete || bytes.Compare(response.ResumeKey, span.Start) <= 0 {
			return err
		}
		span.Start = response.ResumeKey
	}
}

// fetchPage doubles the timeout if a live node has exceeded it, as on a slow link, until a full page is fast again.
func (r *refresher) fetchPage(address string, span keyspace.Span, limitBytes uint32) (*wire.Response, error) {
	startedAt, timeout := r.config.Runtime.Now(), time.Duration(r.timeout.Load())
	response, err := r.config.Caller.Call(context.Background(), address, &wire.Request{
		Operation: wire.Operation_OPERATION_DIRECTORY, Key: span.Start, EndKey: span.End, Limit: limitBytes,
		OmitOtherNodes: len(span.Start) > 0, TimeoutMs: uint32(timeout.Milliseconds()),
	})
	if errors.Is(err, ErrExpired) {
		r.timeout.Store(int64(min(2*timeout, wire.MaxAttemptTimeout)))
	}
	if err != nil {
		return nil, err
	}
	if len(span.Start)+len(span.End) == 0 && r.config.Runtime.Now().Sub(startedAt) < directoryTimeout/2 { // Any other page may be short.
		r.timeout.Store(int64(directoryTimeout))
	}
	return response, response.Err()
}
