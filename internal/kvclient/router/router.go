// Package router delivers a request to the leader of its shard.
//
// It caches the routes that it needs, follows redirects, retries until the deadline,
// and keeps rule T11: a write takes effect at most once, and is reported as not
// applied only if that is certain. It obeys the determinism rules of package task.
package router

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// ErrNotSent marks a Caller error after which the node has certainly not received the request.
var ErrNotSent = errors.New("request was not sent")

// ErrClosed marks a Caller error that no retry can cure.
var ErrClosed = errors.New("the client is closed")

// ErrExpired marks a Caller error at the request's timeout, from a node that has not been silent.
var ErrExpired = errors.New("no response arrived by the request's timeout")

// Caller exchanges one request for one response. It is safe for concurrent use.
type Caller interface {
	// Call returns when ctx is done and, because ctx may have no deadline, shortly after
	// request.TimeoutMs at the latest, unless WithIdleTimeout extends that. It keeps no reference to request after it returns.
	// After an error other than ErrNotSent, the node may have executed the request.
	Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error)
}

// Config holds a Router's dependencies.
type Config struct {
	Caller  Caller
	Runtime task.Runtime
	// Seeds are the addresses that are asked for the directory, beside the nodes that it lists.
	Seeds []string
	// Zone is where the router runs, or empty. Follower reads prefer a replica there.
	Zone string
	// OnSlowResponse, unless it is nil, gets each Response.Slow with the context of its request. It may run concurrently.
	OnSlowResponse func(context.Context, *wire.SlowRequest)
}

// Router is safe for concurrent use. Its background tasks end by themselves, so it needs no Close.
type Router struct {
	caller        Caller
	runtime       task.Runtime
	zone          string
	cache         *cache
	refresher     *refresher
	outages       outageTable[keyspace.NodeID]
	shardOutages  outageTable[uint64]
	followerReads latencyTable
	probes        probeTable
	backpressure  backpressure
	clock         clusterClock
	isClosed      atomic.Bool
	// onSlowResponse may be nil.
	onSlowResponse func(context.Context, *wire.SlowRequest)
}

// New returns a router with an empty cache. It performs no I/O.
func New(config Config) *Router {
	cache := newCache()
	return &Router{
		caller:    config.Caller,
		runtime:   config.Runtime,
		zone:      config.Zone,
		cache:     cache,
		refresher: newRefresher(config, cache),
		clock:     clusterClock{origin: config.Runtime.Now()},

		onSlowResponse: config.OnSlowResponse,
	}
}

// Do sends request to the leader of the shard that holds (tenant_id, key), and retries until ctx's
// deadline. The response is never nil and never has an internal code. With allow_follower it tries a replica first.
//
// Do overwrites shard_id and timeout_ms, and for a put or delete first_attempt and is_first_attempt.
// A write with an empty request_id gets a random one for the duration of the call.
func (r *Router) Do(ctx context.Context, request *wire.Request) *wire.Response {
	return r.deliverToLeader(ctx, request, classifyOperation(request.Operation))
}

func (r *Router) deliverToLeader(ctx context.Context, request *wire.Request, class retryClass) *wire.Response {
	delivery := r.startLeaderDelivery(ctx, request, class)
	defer delivery.close()
	return delivery.run(ctx)
}

// reportSlowResponse takes a response that may be nil.
func (r *Router) reportSlowResponse(ctx context.Context, response *wire.Response) {
	if slow := response.GetSlow(); slow != nil && r.onSlowResponse != nil {
		r.onSlowResponse(ctx, slow)
	}
}

// isLeaderResponse reports whether only the shard's leader can have sent response.
func isLeaderResponse(request *wire.Request, response *wire.Response) bool {
	switch response.Code {
	case wire.Code_CODE_OK, wire.Code_CODE_KEY_NOT_FOUND, wire.Code_CODE_CONDITION_FAILED, wire.Code_CODE_CONFLICT:
		return request.Operation != wire.Operation_OPERATION_CHECKSUM && !request.AllowFollower
	default:
		return false
	}
}

// DoOnNode is Do for one given node, which it does not leave on a redirect. It keeps request's shard_id.
func (r *Router) DoOnNode(ctx context.Context, node keyspace.NodeID, request *wire.Request) *wire.Response {
	delivery := r.startDelivery(ctx, request, classifyNodeRequest(request))
	defer delivery.close()
	for delivery.canAttempt(ctx) {
		response, isFinal := delivery.attempt(ctx, node)
		if isFinal {
			return delivery.conclude(response)
		}
		if response.GetCode() == wire.Code_CODE_REDIRECT {
			return delivery.conclude(wire.Refusef(wire.Code_CODE_UNAVAILABLE,
				"node %d has no replica of shard %d that can serve the request", node, request.ShardId))
		}
		r.refresher.start(nodeLookup, staleRefreshInterval)
		delivery.backOff(ctx)
	}
	return delivery.conclude(delivery.describeFailure(ctx))
}

// WithDefaultTimeout applies wire.DefaultTimeout, or the Duration of WithIdleTimeout, unless ctx has a deadline, so that several requests can share it.
func (r *Router) WithDefaultTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return ctx, func() {}
	}
	if timeout := GetIdleTimeout(ctx); timeout != nil {
		return r.runtime.WithTimeout(ctx, timeout.Duration)
	}
	return r.runtime.WithTimeout(ctx, wire.DefaultTimeout)
}

// Learn merges directory into the cache, by generation, term and start_count, and keeps references
// into it. It ignores a directory whose cluster ID is neither empty nor the first one learned.
func (r *Router) Learn(directory *wire.Directory) {
	_ = r.cache.mergeDirectory(directory) // The only error is the documented mismatch.
}

// Directory returns the cache, routes by start key and nodes by ID. The caller must not modify the elements.
func (r *Router) Directory() *wire.Directory { return r.cache.exportDirectory() }

// IsClosed reports whether the Caller has returned ErrClosed.
func (r *Router) IsClosed() bool { return r.isClosed.Load() }

// ListNodes returns the cached nodes in ID order. The caller must not modify the elements.
func (r *Router) ListNodes() []*wire.Node { return r.cache.listNodes() }

// CountNodes returns the number of cached nodes.
func (r *Router) CountNodes() int { return len(*r.cache.nodes.Load()) }

// GetClusterID returns the first cluster ID that the router learned, or "".
func (r *Router) GetClusterID() string { return r.cache.getClusterID() }

// FindAddress returns the cached address of node.
func (r *Router) FindAddress(node keyspace.NodeID) (string, bool) { return r.cache.findAddress(node) }
