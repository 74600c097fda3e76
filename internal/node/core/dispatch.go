package core

import (
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/wire"
)

// taskKind selects the limit on concurrent requests that a request counts toward.
type taskKind int

const (
	directoryTask taskKind = iota
	relayTask
	controlTask
	transactionTask
	taskKindCount
)

// The limit of controlTask leaves room for a request by every tenant and a report by every node.
var maxTaskCounts = [taskKindCount]int64{directoryTask: 1 << 14, relayTask: 1 << 12, controlTask: 1 << 16, transactionTask: 1 << 16}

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
		respond(wire.ErrorResponse(err).WithID(request.Id))
	}
}

// GetLatestStall is that of the store, or 0 while none is open.
func (n *Node) GetLatestStall() time.Duration {
	if current := n.current.Load(); current != nil {
		return current.store.GetLatestStall()
	}
	return 0
}

func isNodeRequest(request *wire.Request) bool {
	handle, _ := findHandler(request)
	return handle != nil || request.Operation == wire.Operation_OPERATION_PING
}

func (n *Node) submitToNode(current *incarnation, request *wire.Request, respond func(*wire.Response)) {
	switch handle, kind := findHandler(request); {
	case handle == nil: // It is a ping.
		respond(&wire.Response{Id: request.Id})
	case current == nil && kind != relayTask && request.Operation == wire.Operation_OPERATION_INSPECT_NODE:
		respond(wire.EncodeResult(n.describeProcess(), nil).WithID(request.Id))
	default:
		n.startTask(current, kind, request, respond, handle)
	}
}

// startTask answers request with handle, on a task of its own during which current stays open.
func (n *Node) startTask(current *incarnation, kind taskKind, request *wire.Request, respond func(*wire.Response), handle handler) {
	finish := func(response *wire.Response) {
		n.taskCounts[kind].Add(-1)
		respond(response.WithID(request.Id))
	}
	if n.taskCounts[kind].Add(1) > maxTaskCounts[kind] {
		refusal := wire.Refusef(wire.Code_CODE_OVERLOADED,
			"the node at %s is at its limit of %d concurrent %s requests", n.config.Address, maxTaskCounts[kind], request.Operation)
		refusal.IsShed = true
		finish(refusal)
	} else if current == nil || !current.tasks.group.Go(func() { finish(handle(current, request)) }) {
		finish(wire.ErrorResponse(n.describeUnavailable()))
	}
}
