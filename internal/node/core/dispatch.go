package core

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/hlc"
	"github.com/driftproof/driftproof/internal/keyspace"
	"github.com/driftproof/driftproof/internal/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// directoryLifetime is how long one encoding of the directory answers all requests.
	directoryLifetime = 100 * time.Millisecond
	maxDirectoryTasks = 1 << 14
	maxRelayTasks     = 1 << 12
	// maxControlTasks leaves room for a request by every tenant and a report by every node.
	maxControlTasks = 1 << 16
)

// taskLimit bounds the concurrent requests of one kind.
type taskLimit struct {
	limit int64
	count atomic.Int64
}

// Submit executes a batch of requests. It never blocks. respond is called exactly once for each
// request, on any task, and must not block.
func (n *Node) Submit(requests []*wire.Request, respond func(*wire.Response)) {
	current := n.current.Load()
	if slices.ContainsFunc(requests, isNodeRequest) {
		shardRequests := make([]*wire.Request, 0, len(requests))
		for _, request := range requests {
			if isNodeRequest(request) {
				n.submitToNode(current, request, respond)
			} else {
				shardRequests = append(shardRequests, request)
			}
		}
		requests = shardRequests
	}
	if len(requests) == 0 {
		return
	}
	if current != nil {
		current.store.Submit(requests, respond)
		return
	}
	err := n.describeUnavailable()
	for _, request := range requests {
		respond(setRequestID(wire.ErrorResponse(err), request))
	}
}

func isNodeRequest(request *wire.Request) bool {
	switch request.Operation {
	case wire.Operation_OPERATION_PING, wire.Operation_OPERATION_DIRECTORY, wire.Operation_OPERATION_CONTROL,
		wire.Operation_OPERATION_INSPECT_NODE, wire.Operation_OPERATION_SURVEY_STATUS, wire.Operation_OPERATION_DECLARE_LOST,
		wire.Operation_OPERATION_REBUILD, wire.Operation_OPERATION_REBUILD_STEP, wire.Operation_OPERATION_SCAN_APPLIED_CATALOG:
		return true
	default:
		return request.RelayToNodeId != 0
	}
}

func (n *Node) submitToNode(current *incarnation, request *wire.Request, respond func(*wire.Response)) {
	if request.RelayToNodeId != 0 {
		n.startTask(current, &n.relayTasks, request, respond, func() *wire.Response { return current.relayRequest(request) })
		return
	}
	switch request.Operation {
	case wire.Operation_OPERATION_DIRECTORY:
		n.startTask(current, &n.directoryTasks, request, respond, func() *wire.Response { return n.encodeDirectory(current) })
	case wire.Operation_OPERATION_CONTROL:
		n.startTask(current, &n.controlTasks, request, respond, func() *wire.Response { return n.handleControl(current, request) })
	case wire.Operation_OPERATION_SCAN_APPLIED_CATALOG:
		n.startTask(current, &n.directoryTasks, request, respond, func() *wire.Response { return current.scanAppliedCatalog(request) })
	case wire.Operation_OPERATION_INSPECT_NODE:
		if current == nil {
			respond(setRequestID(wire.EncodeResult(n.describeProcess(), nil), request))
			return
		}
		n.startTask(current, &n.directoryTasks, request, respond, func() *wire.Response { return wire.EncodeResult(current.handleInspection(request)) })
	case wire.Operation_OPERATION_SURVEY_STATUS:
		n.startTask(current, &n.controlTasks, request, respond, func() *wire.Response { return wire.EncodeResult(current.getSurveyStatus()) })
	case wire.Operation_OPERATION_DECLARE_LOST:
		n.startTask(current, &n.controlTasks, request, respond, func() *wire.Response { return wire.EncodeResult(current.handleDeclaration(request)) })
	case wire.Operation_OPERATION_REBUILD:
		n.startTask(current, &n.controlTasks, request, respond, func() *wire.Response { return wire.EncodeResult(current.handleRebuild(request)) })
	case wire.Operation_OPERATION_REBUILD_STEP:
		n.startTask(current, &n.controlTasks, request, respond, func() *wire.Response { return wire.EncodeResult(current.handleRebuildStep(request)) })
	default:
		respond(&wire.Response{Id: request.Id})
	}
}

// startTask answers request with handle, on a task of its own during which current stays open.
func (n *Node) startTask(current *incarnation, tasks *taskLimit, request *wire.Request, respond func(*wire.Response), handle func() *wire.Response) {
	finish := func(response *wire.Response) {
		tasks.count.Add(-1)
		respond(setRequestID(response, request))
	}
	if tasks.count.Add(1) > tasks.limit {
		finish(wire.Refusef(wire.Code_CODE_OVERLOADED,
			"the node at %s is at its limit of %d concurrent %s requests", n.config.Address, tasks.limit, request.Operation))
	} else if current == nil || !current.tasks.group.Go(func() { finish(handle()) }) {
		finish(wire.ErrorResponse(n.describeUnavailable()))
	}
}

// directoryCache makes the cost of encoding the directory independent of the number of clients.
type directoryCache struct {
	mutex sync.Mutex
	// value is shared by responses, and never modified.
	value     []byte
	expiresAt time.Time
}

func (n *Node) encodeDirectory(current *incarnation) *wire.Response {
	cache := &current.directoryCache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if n.config.Runtime.Now().Before(cache.expiresAt) {
		return &wire.Response{Value: cache.value}
	}
	local := &wire.Directory{}
	for _, replica := range current.store.ListReplicas() {
		local.Routes = append(local.Routes, replica.Route)
	}
	n.router.Learn(local)
	value, err := n.router.Directory().MarshalVT()
	if err != nil {
		return wire.ErrorResponse(err)
	}
	cache.value, cache.expiresAt = value, n.config.Runtime.Now().Add(directoryLifetime)
	return &wire.Response{Value: value}
}

func (c *incarnation) withRequestTimeout(request *wire.Request) (context.Context, context.CancelFunc) {
	timeout := router.DefaultTimeout
	if request.TimeoutMs > 0 {
		timeout = time.Duration(request.TimeoutMs) * time.Millisecond
	}
	return c.node.config.Runtime.WithTimeout(c.tasks.ctx, timeout)
}

func (n *Node) handleControl(current *incarnation, request *wire.Request) *wire.Response {
	ctx, cancel := current.withRequestTimeout(request)
	defer cancel()
	return current.controller.Handle(ctx, request)
}

func (c *incarnation) scanAppliedCatalog(request *wire.Request) *wire.Response {
	if _, hasReplica := c.store.GetReplica(keyspace.CatalogShard); !hasReplica {
		return wire.Refusef(wire.Code_CODE_REDIRECT, "node %d has no replica of the catalog", c.id)
	}
	span := keyspace.UserSpan(keyspace.CatalogTenant, request.Key, request.EndKey)
	if span.IsEmpty() {
		return &wire.Response{}
	}
	reader := c.engine.NewReader()
	items, resumeKey, err := reader.Scan(span, hlc.Max, 0)
	if err := errors.Join(err, reader.Close()); err != nil {
		return wire.ErrorResponse(err)
	}
	return &wire.Response{Items: items, ResumeKey: resumeKey}
}

func setRequestID(response *wire.Response, request *wire.Request) *wire.Response {
	response.Id = request.Id
	return response
}
