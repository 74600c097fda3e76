// Package transaction coordinates the transactions that span shards, on the node that leads the shard of the primary key.
//
//  1. Begin. That leader notes the attempt in memory. No other leadership can commit it (X5).
//  2. Prepare. Each shard validates its keys and ranges, and logs locks on them at a new timestamp (X2).
//  3. Admit. The highest of those is the commit timestamp. Each shard with a lower one raises its high-water mark to it, unless it has used it (X3).
//     The timestamp rises once more if a shard reports a scan at or above it (T14).
//  4. Decide. The primary key's leader logs the decision, with its own versions and the retry record. The client gets its answer.
//  5. Resolve. The other shards log their versions and release their locks. Then the decision is removed.
//
// The coordinator has no durable state. A leader whose lock or decision remains calls Recover.
// model/transaction.pml checks the protocol. The package obeys the determinism rules of package task.
package transaction

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// Coordinator is safe for concurrent use.
type Coordinator struct {
	Router  *router.Router
	Runtime task.Runtime
	// Tasks runs the resolutions, which outlast their requests.
	Tasks *task.Group
	// Submit passes requests to the node's own replicas.
	Submit func(requests []*wire.Request, respond func(*wire.Response))
}

// Execute answers an OPERATION_TRANSACT, which it modifies. ctx ends when the node stops.
func (c *Coordinator) Execute(ctx context.Context, request *wire.Request) *wire.Response {
	startedAt, timeout := c.Runtime.Now(), cmp.Or(request.GetTimeout(), wire.DefaultTimeout)
	for elapsed := time.Duration(0); ; {
		// The limit bounds how long an unavailable shard keeps keys of the others locked.
		response := c.runAttempts(ctx, request, startedAt.Add(min(timeout, elapsed+wire.DefaultTimeout)))
		if elapsed = c.Runtime.Now().Sub(startedAt); !response.IsLockTimeout || timeout <= wire.DefaultTimeout || elapsed >= timeout/2 {
			return response
		}
	}
}

// runAttempts repeats an attempt that could not wait for a lock, or whose commit timestamp was in use.
func (c *Coordinator) runAttempts(ctx context.Context, request *wire.Request, deadline time.Time) *wire.Response {
	response := c.runAttempt(ctx, request, deadline, false)
	for response.Code == wire.Code_CODE_LOCKED {
		if !c.Runtime.Now().Before(deadline) {
			return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "other transactions held locks on the request's keys until the deadline")
		}
		response = c.runAttempt(ctx, request, deadline, true)
	}
	return response
}

// runAttempt prepares one shard after the other if isOrdered.
func (c *Coordinator) runAttempt(ctx context.Context, request *wire.Request, deadline time.Time, isOrdered bool) *wire.Response {
	timeout := max(deadline.Sub(c.Runtime.Now()), time.Millisecond)
	request.Attempt, request.TimeoutMs = &wire.Attempt{Id: c.Router.NewRequestID(), PrimaryKey: request.Key}, uint32(timeout.Milliseconds())
	begun := c.callStore(ctx, request)
	if begun.Code != wire.Code_CODE_SPANS_SHARDS {
		return begun
	}
	a := &attempt{Coordinator: c, request: request, begunAt: begun.Timestamp, isOrdered: isOrdered}
	attemptContext, cancel := c.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	response := a.prepareAll(attemptContext)
	if response == nil {
		response = a.admitAll(attemptContext)
	}
	if response == nil {
		response = a.commit(ctx)
	} else {
		response = a.abort(ctx, response)
	}
	if response.Code == wire.Code_CODE_FUTURE_TIMESTAMP { // The timestamp is another leader's, and not the client's.
		response.Code = wire.Code_CODE_CLOCK_SKEW
	}
	return response
}

func (c *Coordinator) callStore(ctx context.Context, request *wire.Request) *wire.Response {
	var response *wire.Response
	answered := c.Runtime.NewSignal()
	c.Submit([]*wire.Request{request}, func(received *wire.Response) {
		response = received
		answered.Set()
	})
	if answered.Wait(ctx) != nil {
		return wire.Refusef(wire.Code_CODE_OUTCOME_UNKNOWN, "the node is stopping")
	}
	return response
}
