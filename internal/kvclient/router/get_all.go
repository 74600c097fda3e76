package router

import (
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// AddressedRequest holds the arguments of one Caller.Call.
type AddressedRequest struct {
	Address string
	Request *wire.Request
}

// FinishFunction takes the results of the call at index as they arrive. It may run concurrently, and delays other results while it blocks.
type FinishFunction func(index int, response *wire.Response, err error)

// MultiCaller is a Caller that needs no task for each of several concurrent calls.
type MultiCaller interface {
	Caller
	// CallAll is Call for each of gets. It returns once finish has returned for each.
	CallAll(ctx context.Context, gets []AddressedRequest, finish FinishFunction)
}

// CallAll is MultiCaller.CallAll for any caller.
func CallAll(ctx context.Context, runtime task.Runtime, caller Caller, gets []AddressedRequest, finish FinishFunction) {
	if multi, isMulti := caller.(MultiCaller); isMulti {
		multi.CallAll(ctx, gets, finish)
		return
	}
	task.RunParallel(runtime, len(gets), len(gets), func(index int) {
		response, err := caller.Call(ctx, gets[index].Address, gets[index].Request)
		finish(index, response, err)
	})
}

// GetAll is Do for concurrent gets. It passes each result to finish, possibly concurrently, and returns after the last.
// Only a get without a known leader, after a recent refusal, or with a second attempt takes a task.
func (r *Router) GetAll(ctx context.Context, requests []*wire.Request, finish func(index int, response *wire.Response)) {
	deliveries, tasks := make([]leaderDelivery, len(requests)), task.NewGroup(r.runtime)
	defer tasks.Wait()
	// continueDelivery takes the result of the delivery at index, or nil if it has none yet.
	continueDelivery := func(index int, result *wire.Response) {
		d := &deliveries[index]
		if result != nil {
			d.close()
			finish(index, result)
			return
		}
		tasks.Go(func() {
			result := d.run(ctx)
			d.close()
			finish(index, result)
		})
	}
	gets, sentIndexes := make([]AddressedRequest, 0, len(requests)), make([]int, 0, len(requests))
	for index, request := range requests {
		d := &deliveries[index]
		*d = r.startLeaderDelivery(ctx, request, classReadOnly)
		route := r.cache.findRoute(keyspace.TenantID(request.TenantId), request.Key)
		if request.ShardId = route.GetShard().GetShardId(); route.GetLeaderNodeId() == 0 || r.backpressure.findSuppression(request) != nil {
			continueDelivery(index, nil)
		} else if result := d.selectNode(ctx); result != nil {
			continueDelivery(index, result)
		} else if address, isKnown := d.findAddress(d.node); !isKnown {
			continueDelivery(index, d.finishAttempt(nil, false))
		} else {
			d.prepareCall(address)
			gets, sentIndexes = append(gets, AddressedRequest{address, request}), append(sentIndexes, index)
		}
	}
	CallAll(ctx, r.runtime, r.caller, gets, func(position int, response *wire.Response, err error) {
		r.reportSlowResponse(ctx, response)
		d := &deliveries[sentIndexes[position]]
		continueDelivery(sentIndexes[position], d.finishAttempt(d.evaluateCall(gets[position].Address, response, err)))
	})
}
