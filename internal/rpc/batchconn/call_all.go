package batchconn

import (
	"context"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// sharedCall is one call of CallAll, whose results all arrive on one channel.
type sharedCall struct {
	call
	// target is nil unless the call is in its connection's table, under id.
	target     *connection
	id         uint64
	isFinished bool
}

// CallAll implements router.MultiCaller. It calls finish on the caller's goroutine.
func (p *Pool) CallAll(ctx context.Context, gets []router.AddressedRequest, finish router.FinishFunction) {
	calls, results := make([]sharedCall, len(gets)), make(chan callResult, len(gets))
	var localRequests []*wire.Request
	for index, get := range gets {
		calls[index].call = call{result: results, ctx: ctx, index: index}
		if p.isLocal(get.Address) {
			clone := get.Request.CloneVT()
			clone.Id, localRequests = uint64(index), append(localRequests, clone)
		} else if err := p.startSharedCall(get, &calls[index]); err != nil {
			calls[index].finish(callResult{err: err})
		}
	}
	if len(localRequests) > 0 {
		p.config.Local(localRequests, func(response *wire.Response) { calls[response.Id].finish(callResult{response: response}) })
	}
	for range gets {
		select {
		case result := <-results:
			if calls[result.index].isFinished = true; result.err != nil {
				result.response, result.err = p.resolveCallError(result.err)
			}
			finish(result.index, result.response, result.err)
		case <-ctx.Done():
			abandonCalls(calls, ctx.Err(), finish)
			return
		}
	}
}

func (p *Pool) startSharedCall(get router.AddressedRequest, shared *sharedCall) error {
	target, err := p.getConnection(shared.ctx, get.Address, get.Request, false)
	if err != nil {
		return err
	}
	idleStream, err := target.enqueueCall(shared.ctx, get.Request, &shared.call)
	if err != nil {
		return err
	}
	shared.target, shared.id = target, get.Request.Id
	if idleStream != nil { // The next calls can join this write.
		idleStream.ScheduleWrite()
	}
	return nil
}

func abandonCalls(calls []sharedCall, cause error, finish router.FinishFunction) {
	for index := range calls {
		if shared := &calls[index]; !shared.isFinished {
			if shared.target != nil {
				shared.target.deliverResult(shared.id, callResult{err: cause})
			}
			finish(index, nil, cause)
		}
	}
}
