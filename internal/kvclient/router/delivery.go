package router

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// responseMargin is the end of the caller's timeout that is reserved for the node's tick
	// and the response, so that the caller learns why the node held the request.
	responseMargin = 50 * time.Millisecond
	minBackoff     = 2 * time.Millisecond
	// Every node calls the controller, so polls that did not slow with the cluster's size would keep the catalog from electing one.
	controlBackoffPerNode = 2 * time.Millisecond
	maxBackoff            = 32 * time.Millisecond
)

// retryClass says what an unresolved attempt, one that may have been executed, means for an operation.
type retryClass uint8

const (
	// classReadOnly changes no state, so an unresolved attempt does not matter.
	classReadOnly retryClass = iota
	// classDeduplicated is a write, which the shard recognizes by its request ID.
	classDeduplicated
	// classIdempotent changes state, and a repeat is harmless.
	classIdempotent
	// classUnrepeatable must not be sent again after an unresolved attempt.
	classUnrepeatable
)

func classifyOperation(operation wire.Operation) retryClass {
	switch properties := operation.GetProperties(); {
	case properties.Effect == wire.EffectRead || properties.Effect == wire.EffectNone:
		return classReadOnly
	case properties.Effect == wire.EffectWrite:
		return classDeduplicated
	case properties.IsIdempotent:
		return classIdempotent
	default:
		return classUnrepeatable
	}
}

// delivery is the state of one request across its attempts. It lives on the caller's stack.
type delivery struct {
	router  *Router
	request *wire.Request
	class   retryClass
	// now is the time of the last canAttempt; the first one reuses startedAt.
	now, startedAt time.Time
	isStarted      bool
	// deadline is the caller's deadline less the response margin. No attempt starts after it.
	deadline time.Time
	// idleTimeout, unless it is nil, extends deadline.
	idleTimeout *IdleTimeout
	backoff     task.Backoff
	// ownsRequestID is set if the ID was drawn here, so no other sender can have used it.
	ownsRequestID bool
	// fixedFirstAttempt is zero, or else the request's FirstAttempt is at most its After.
	fixedFirstAttempt fixedFirstAttempt
	// isUnresolved is set permanently once an attempt may have been executed without a definitive response.
	isUnresolved bool
	// refusal is the most informative response that was retried, and callError the last transport error.
	refusal   *wire.Response
	callError error
	// receipt is nil unless the caller asked for one.
	receipt *Receipt
}

func (r *Router) startDelivery(ctx context.Context, request *wire.Request, class retryClass) delivery {
	now, timeout := r.runtime.Now(), wire.DefaultTimeout
	var idleTimeout *IdleTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = deadline.Sub(now)
	} else if idleTimeout = GetIdleTimeout(ctx); idleTimeout != nil {
		timeout = idleTimeout.Duration
	}
	d := delivery{
		router: r, request: request, class: class, now: now, startedAt: now, backoff: task.NewBackoff(minBackoff, maxBackoff),
		deadline: computeDeadline(now, timeout), idleTimeout: idleTimeout,
	}
	if class == classDeduplicated || request.Operation == wire.Operation_OPERATION_GET {
		d.receipt = GetReceipt(ctx)
	}
	if class == classDeduplicated {
		request.FirstAttempt = max(request.After, uint64(r.clock.estimate(now)))
		d.ownsRequestID = len(request.RequestId) == 0
		if d.ownsRequestID {
			request.RequestId = r.NewRequestID()
		} else {
			d.fixFirstAttempt(ctx)
		}
		request.HasIdempotencyKey = d.fixedFirstAttempt.isFromCaller
	}
	return d
}

func computeDeadline(start time.Time, timeout time.Duration) time.Time {
	return start.Add(timeout - min(responseMargin, timeout/2))
}

// NewRequestID returns 16 random bytes that are not all zero.
func (r *Router) NewRequestID() []byte {
	id := make([]byte, 0, len(keyspace.RequestID{}))
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(id, r.runtime.Uint64()|1), r.runtime.Uint64())
}

// close removes a drawn request ID, so that a reused Request is a new write.
func (d *delivery) close() {
	if d.ownsRequestID {
		d.request.RequestId = nil
	}
}

func (d *delivery) canAttempt(ctx context.Context) bool {
	if d.isStarted {
		d.now = d.router.runtime.Now()
		d.extendDeadline()
	}
	d.isStarted = true
	return d.now.Before(d.deadline) && ctx.Err() == nil && !errors.Is(d.callError, ErrClosed)
}

// attempt sends the request to node once. The response is nil after a transport error that permits a retry.
func (d *delivery) attempt(ctx context.Context, node keyspace.NodeID) (response *wire.Response, isFinal bool) {
	address, isKnown := d.findAddress(node)
	if !isKnown {
		return nil, false
	}
	return d.attemptAt(ctx, address)
}

func (d *delivery) findAddress(node keyspace.NodeID) (address string, isKnown bool) {
	if address, isKnown = d.router.cache.findAddress(node); !isKnown {
		d.callError = fmt.Errorf("the address of node %d is unknown", node)
		d.router.refresher.start(nodeLookup, minRefreshInterval)
	}
	return address, isKnown
}

func (d *delivery) attemptAt(ctx context.Context, address string) (response *wire.Response, isFinal bool) {
	d.prepareCall(address)
	response, err := d.router.caller.Call(ctx, address, d.request)
	d.router.reportSlowResponse(ctx, response)
	return d.evaluateCall(address, response, err)
}

func (d *delivery) prepareCall(address string) {
	if d.receipt != nil {
		d.receipt.address = address
	}
	request := d.request
	request.TimeoutMs = uint32(min(d.deadline.Sub(d.now), wire.MaxAttemptTimeout).Milliseconds()) + 1
	request.IsFirstAttempt = d.ownsRequestID && !d.isUnresolved
}

// evaluateCall takes the results of the Caller, and returns those of attempt.
func (d *delivery) evaluateCall(address string, response *wire.Response, err error) (_ *wire.Response, isFinal bool) {
	request := d.request
	if err != nil {
		d.callError = err
		if errors.Is(err, ErrClosed) {
			d.router.isClosed.Store(true)
		}
		if errors.Is(err, ErrNotSent) {
			return nil, false
		}
		d.isUnresolved = true
		d.receipt.addCandidate(keyspace.ShardID(request.ShardId))
		if d.class == classUnrepeatable {
			return wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN, "no response from the node at %s: %v", address, err), true
		}
		return nil, false
	}
	if response.Code == wire.Code_CODE_OK || response.Code == wire.Code_CODE_OUTCOME_UNKNOWN {
		d.receipt.addCandidate(keyspace.ShardID(request.ShardId))
	}
	if response.Route != nil {
		d.router.cache.mergeRoute(response.Route)
	}
	return response, d.evaluateResponse(response)
}

// evaluateResponse records what response says about the request, and reports whether it is final.
func (d *delivery) evaluateResponse(response *wire.Response) bool {
	switch response.Code {
	case wire.Code_CODE_OK, wire.Code_CODE_KEY_NOT_FOUND:
		if d.request.At == 0 && d.request.Operation != wire.Operation_OPERATION_CONTROL && response.Poll == nil {
			d.router.clock.observe(hlc.Timestamp(response.Timestamp), d.router.runtime.Now)
		}
		return true
	case wire.Code_CODE_STALE_ATTEMPT:
		if d.request.Operation == wire.Operation_OPERATION_CONTROL {
			return true
		}
		response.Message = fmt.Sprintf("the first attempt, at timestamp %d, is below the watermark, or precedes a repeat that has received the first result", d.request.FirstAttempt)
		fixed := d.fixedFirstAttempt
		d.isUnresolved = d.isUnresolved || (fixed.issued != 0 && !fixed.isFromCaller) // Another process may have sent the write.
		if d.isUnresolved || fixed.isFromCaller {
			return true
		}
		d.request.FirstAttempt = max(d.request.FirstAttempt, response.Timestamp)
	case wire.Code_CODE_FUTURE_TIMESTAMP:
		if d.request.FirstAttempt <= d.request.After {
			// The cluster may have issued such a timestamp itself, and every leader accepts it a moment later.
			given := hlc.Timestamp(max(d.request.At, d.request.After))
			if given != 0 && d.router.clock.isNear(given, d.router.runtime.Now()) {
				response.Code = wire.Code_CODE_UNAVAILABLE
			}
			return true
		}
		// The estimate may be the cause: the cluster's clocks have stepped back since it was observed.
		d.router.clock.reset()
		if d.isUnresolved {
			return true
		}
		d.request.FirstAttempt = d.request.After
	case wire.Code_CODE_OUTCOME_UNKNOWN:
		d.isUnresolved = true
		if d.class == classUnrepeatable {
			return true
		}
	case wire.Code_CODE_OVERLOADED:
		// Only an admitted attempt with the same request ID can resolve an earlier one, so the caller could not repeat it.
		if !d.isUnresolved || d.class == classReadOnly {
			return true
		}
	case wire.Code_CODE_REDIRECT, wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_CLOCK_SKEW, wire.Code_CODE_CEILING_EXHAUSTED:
	default:
		return true
	}
	if d.refusal == nil || rankRefusal(response.Code) >= rankRefusal(d.refusal.Code) {
		d.refusal = response
	}
	return false
}

// refusalRank orders retried codes by how much they say about the cause of a timeout.
type refusalRank uint8

const (
	rankRedirect refusalRank = iota
	rankGeneric
	// rankSpecific codes are reported in place of CODE_UNAVAILABLE.
	rankSpecific
)

func rankRefusal(code wire.Code) refusalRank {
	switch code {
	case wire.Code_CODE_CLOCK_SKEW, wire.Code_CODE_CEILING_EXHAUSTED:
		return rankSpecific
	case wire.Code_CODE_REDIRECT:
		return rankRedirect
	default:
		return rankGeneric
	}
}

// describeFailure returns the response for a request that timed out or was canceled.
func (d *delivery) describeFailure(ctx context.Context) *wire.Response {
	code, cause := wire.Code_CODE_UNAVAILABLE, "no time was left for the operation's next request"
	switch refusal := d.refusal; {
	case refusal != nil && refusal.Code != wire.Code_CODE_REDIRECT:
		cause = refusal.Message
		if rankRefusal(refusal.Code) == rankSpecific {
			code = refusal.Code
		}
	case d.callError != nil && refusal != nil:
		cause = fmt.Sprintf("shard %d has no reachable leader: %v", d.request.ShardId, d.callError)
	case d.callError != nil:
		cause = d.callError.Error()
	case refusal != nil:
		cause = fmt.Sprintf("shard %d has no leader", d.request.ShardId)
	}
	return wire.Refusef(code, "request %s: %s", d.describeEnding(ctx), cause)
}

// conclude applies T11: after an unresolved attempt, a refusal of a later one does not mean "not applied".
func (d *delivery) conclude(response *wire.Response) *wire.Response {
	if !d.isUnresolved || d.class == classReadOnly || d.coversAllAttempts(response.Code) {
		return response
	}
	return wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN,
		"an attempt may have been applied; the last result was %s: %s", response.Code.Name(), response.Message)
}

// coversAllAttempts reports whether code states the outcome of the request rather than of one attempt.
func (d *delivery) coversAllAttempts(code wire.Code) bool {
	switch code {
	case wire.Code_CODE_OK, wire.Code_CODE_OUTCOME_UNKNOWN, wire.Code_CODE_CONFLICT:
		return true
	case wire.Code_CODE_CONDITION_FAILED:
		return !maySucceedAfterRefusal(d.request)
	case wire.Code_CODE_STALE_ATTEMPT:
		return d.request.Operation == wire.Operation_OPERATION_CONTROL // The catalog has found no result, and refuses every attempt (N5).
	case wire.Code_CODE_TENANT_NOT_FOUND:
		if d.request.Operation == wire.Operation_OPERATION_TOKEN {
			return false // An earlier attempt may have created the token before the tenant's deletion.
		}
		// safeguard: N3-unresolved-attempt
		return !d.request.ChecksFenceFirst
	case wire.Code_CODE_TENANT_EXISTS, wire.Code_CODE_SNAPSHOT_NOT_FOUND:
		return d.class == classIdempotent
	default:
		return false
	}
}

// maySucceedAfterRefusal reports whether request is an operator's change whose CODE_CONDITION_FAILED does not bind a delayed attempt.
func maySucceedAfterRefusal(request *wire.Request) bool {
	switch request.Operation {
	case wire.Operation_OPERATION_REBUILD:
		rebuild := &wire.RebuildRequest{}
		return rebuild.UnmarshalVT(request.Value) == nil && rebuild.AcceptDataLoss
	case wire.Operation_OPERATION_CONTROL:
		control := &wire.ControlRequest{}
		return control.UnmarshalVT(request.Value) == nil && control.GetUpgrade() != nil
	default:
		return request.Operation == wire.Operation_OPERATION_DECLARE_LOST || request.Operation == wire.Operation_OPERATION_TOKEN
	}
}

// backOff sleeps for a jittered interval that doubles up to maxBackoff. canAttempt reports cancellation.
func (d *delivery) backOff(ctx context.Context) {
	runtime := d.router.runtime
	if d.request.Operation == wire.Operation_OPERATION_CONTROL {
		d.backoff.Clamp(time.Duration(d.router.CountNodes())*controlBackoffPerNode, task.NoLimit)
	}
	_ = runtime.Sleep(ctx, min(d.backoff.Get()/2+task.RandomDuration(runtime, d.backoff.Get()), d.deadline.Sub(d.now)))
	d.backoff.Double()
}

// awaitSignal waits for signal, at most for timeout and until the deadline.
func (d *delivery) awaitSignal(ctx context.Context, signal task.Signal, timeout time.Duration) {
	ctx, cancel := d.router.runtime.WithTimeout(ctx, min(timeout, d.deadline.Sub(d.now)))
	defer cancel()
	_ = signal.Wait(ctx) // Either way the caller tries again.
}

// awaitDirectory waits for a refresh, because the cache has no route for the key.
func (d *delivery) awaitDirectory(ctx context.Context) {
	if refresh := d.router.refresher.start(d.router.makeGapLookup(d.request), minRefreshInterval); refresh != nil {
		d.awaitSignal(ctx, refresh.finished, maxSharedWait)
	} else {
		d.backOff(ctx)
	}
	d.callError = errNoRoute
	if err := d.router.refresher.getLastError(); err != nil {
		d.callError = fmt.Errorf("%w: %w", errNoRoute, err)
	}
}

var errNoRoute = errors.New("no shard is known for the key")
