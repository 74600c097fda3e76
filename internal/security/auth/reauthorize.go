package auth

// A request can wait for a leader, for memory or for its timestamp, and its token can be revoked or expire meanwhile. Each attempt
// is therefore authorized when it is sent, and a read again when it returns. A write keeps its response, which states its outcome.

import (
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

func isRead(request *wire.Request) bool { return operationAccess[request.Operation] == AccessRead }

// reauthorizeRead returns the response to a read, or a refusal if the principal's token is no longer valid.
func (p *Principal) reauthorizeRead(response *wire.Response) *wire.Response {
	if err := p.CheckValidity(); err != nil {
		return wire.ErrorResponse(err).WithID(response.Id)
	}
	return response
}

// GuardedCaller refuses the calls whose context has a principal with a revoked or expired token.
type GuardedCaller struct{ Caller router.Caller }

// Call implements router.Caller.
func (c GuardedCaller) Call(ctx context.Context, address string, request *wire.Request) (*wire.Response, error) {
	principal := GetPrincipal(ctx)
	if principal == nil {
		return c.Caller.Call(ctx, address, request)
	}
	if mayChangeState(request) {
		return c.callWrite(ctx, principal, address, request)
	}
	if err := principal.CheckValidity(); err != nil {
		return wire.ErrorResponse(err), nil
	}
	response, err := c.Caller.Call(ctx, address, request)
	if err == nil {
		response = principal.reauthorizeRead(response)
	}
	return response, err
}

func (c GuardedCaller) callWrite(ctx context.Context, principal *Principal, address string, request *wire.Request) (*wire.Response, error) {
	if err := principal.beginWrites(1); err != nil {
		return wire.ErrorResponse(err), nil
	}
	if request.Operation == wire.Operation_OPERATION_CONTROL {
		return c.sendDetachedWrite(ctx, principal, address, request.CloneVT())
	}
	return c.sendWrite(ctx, principal, address, request)
}

// sendWrite ends an attempt that beginWrites has counted.
func (c GuardedCaller) sendWrite(ctx context.Context, principal *Principal, address string, request *wire.Request) (*wire.Response, error) {
	startedAt, timeout := time.Now(), getAttemptTimeout(request)
	response, err := c.Caller.Call(ctx, address, request)
	principal.writes.finish(response, startedAt, timeout)
	return response, err
}

// sendDetachedWrite returns when ctx is done, but leaves the attempt waiting for its outcome, without which it is pending until its deadline.
// A revocation itself cancels the renewals of its watches' holds. It cancels no write of a key, so those avoid the cost of a goroutine.
func (c GuardedCaller) sendDetachedWrite(ctx context.Context, principal *Principal, address string, request *wire.Request) (*wire.Response, error) {
	deadline := time.Now().Add(getAttemptTimeout(request))
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	var response *wire.Response
	var err error
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer cancel()
		response, err = c.sendWrite(detached, principal, address, request)
	}()
	select {
	case <-finished:
		return response, err
	case <-ctx.Done():
		time.AfterFunc(time.Until(deadline), cancel)
		return nil, ctx.Err()
	}
}

// CallAll implements router.MultiCaller. Gets change nothing, so it checks only their results.
func (c GuardedCaller) CallAll(ctx context.Context, gets []router.AddressedRequest, finish router.FinishFunction) {
	principal := GetPrincipal(ctx)
	router.CallAll(ctx, task.System{}, c.Caller, gets, func(index int, response *wire.Response, err error) {
		if principal != nil && err == nil {
			response = principal.reauthorizeRead(response)
		}
		finish(index, response, err)
	})
}
