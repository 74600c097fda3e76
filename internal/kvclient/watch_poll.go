package kvclient

import (
	"bytes"
	"context"
	"encoding/binary"
	"sync"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// A watch holds at most one response for each part. Those of small polls share smallPollBudget, and at most maxPageCount are pages.
const (
	smallPollBudget   = 8 << 20
	minSmallPollBytes = 1 << 10
	maxPageCount      = 4
	// pollTaskBytes is the memory of a poll's task.
	pollTaskBytes                  = 8 << 10
	minPollBackoff, maxPollBackoff = 10 * time.Millisecond, time.Second
)

// pollResult is the outcome of one poll.
type pollResult struct {
	part     *watchPart
	plan     pollPlan
	response *wire.Response
	// release, unless it is nil, frees the response's memory.
	release func()
	// refusedBytes is that of the part from now on.
	refusedBytes int64
}

// resultQueue passes results from the polls' tasks to the watcher's.
type resultQueue struct {
	mutex   sync.Mutex
	results []pollResult
	// arrival is nil unless the watcher waits.
	arrival task.Signal
}

func (q *resultQueue) add(result pollResult) {
	q.mutex.Lock()
	arrival := q.arrival
	q.results, q.arrival = append(q.results, result), nil
	q.mutex.Unlock()
	if arrival != nil {
		arrival.Set()
	}
}

// take returns all results. If there is none, it first waits for one or until ctx is done. It reuses spare.
func (q *resultQueue) take(ctx context.Context, runtime task.Runtime, spare []pollResult) (results []pollResult) {
	q.mutex.Lock()
	if len(q.results) == 0 {
		arrival := runtime.NewSignal()
		q.arrival = arrival
		q.mutex.Unlock()
		_ = arrival.Wait(ctx) // The caller checks its contexts.
		q.mutex.Lock()
	}
	results, q.results, q.arrival = q.results, spare[:0], nil
	q.mutex.Unlock()
	return results
}

// pollDelay precedes a poll. The zero value is none.
type pollDelay struct {
	duration time.Duration
	// isAligned ends the delay at a multiple of duration, so that the polls of all parts and watches share their frames.
	isAligned bool
}

// makePoll returns a request for a page.
func makePoll(polled *segment, plan pollPlan, spansTenants bool) *wire.Request {
	request := requestPool.Get().(*wire.Request)
	request.Operation, request.TenantId, request.Key = wire.Operation_OPERATION_POLL, uint64(polled.span.Start.Tenant()), polled.span.Start.UserKey()
	// A deposed leader's answer is exact too, and stops at its ceiling.
	request.Since, request.At, request.Evidence, request.AllowLease = uint64(polled.timestamp), uint64(plan.until), polled.getEvidence(), true
	request.Poll, request.EndKey = &wire.Poll{IsInitialScan: plan.isInitialScan}, getUserEnd(polled.span)
	if spansTenants {
		request.Poll.SpansTenants, request.EndKey = true, polled.span.End
	}
	return request
}

func (w *watcher) makeRequest(part *watchPart, plan pollPlan) *wire.Request {
	polled := &part.segments[plan.segmentIndex]
	request := makePoll(polled, plan, !polled.isInCatalog() && w.position.tenant == allTenants)
	request.KeysOnly = !polled.isInCatalog() && w.query.IsKeysOnly
	if !plan.isPage {
		request.Poll.MaxBytes = uint32(min(max(smallPollBudget/w.pollCount, minSmallPollBytes), wire.MaxPollBytes))
		if plan.until == 0 {
			request.Poll.WaitMs = uint32(w.query.ProgressInterval.Milliseconds())
		}
	}
	return request
}

// contextWithoutDeadline still ends with its parent. It keeps the deadline of a whole watch from becoming the timeout of one poll.
type contextWithoutDeadline struct{ context.Context }

func (contextWithoutDeadline) Deadline() (time.Time, bool) { return time.Time{}, false }

// startPoll sends the next poll of part, or queues the part for a page.
func (w *watcher) startPoll(ctx context.Context, part *watchPart, delay pollDelay) {
	plan, runtime := part.planPoll(), w.session.db.runtime
	if plan.isPage {
		if w.pageCount == maxPageCount {
			w.awaitingPage = append(w.awaitingPage, readyPart{part, delay})
			return
		}
		w.pageCount++
	}
	w.pollCount++
	request, refusedBytes := w.makeRequest(part, plan), part.refusedBytes
	timeout := time.Duration(request.Poll.WaitMs)*time.Millisecond + wire.DefaultTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline && deadline.Sub(runtime.Now()) > delay.duration+timeout {
		ctx = contextWithoutDeadline{ctx}
	}
	// A response that is late only because it waits for a slow link is kept, since its repeat would queue behind it.
	ctx, part.cancelPoll = context.WithCancel(router.WithIdleTimeout(ctx, router.IdleTimeout{Duration: timeout, GetProgressTime: func() time.Time { return time.Time{} }}))
	w.tasks.Go(func() {
		if delay.isAligned { // The request sees a cancellation.
			_ = runtime.WaitForTick(ctx, delay.duration)
		} else if delay.duration > 0 {
			_ = runtime.Sleep(ctx, delay.duration)
		}
		tenant, key := keyspace.TenantID(request.TenantId), request.Key
		result := w.sendPoll(ctx, request, refusedBytes)
		result.part, result.plan = part, plan
		// A node of cluster version 3 only says that the operation is unknown, or needs a node certificate.
		if code := result.response.Code; code == wire.Code_CODE_INVALID_ARGUMENT || code == wire.Code_CODE_PERMISSION_DENIED {
			if isActive, err := w.session.db.isExtendedActive(ctx, tenant, key); err == nil && !isActive {
				result.response = wire.ErrorResponse(wire.ErrNoEvidence)
			}
		}
		w.results.add(result)
	})
}

// sendPoll runs on the poll's task. It first reserves refusedBytes, so that a shard does not send a large value again to be dropped.
func (w *watcher) sendPoll(ctx context.Context, request *wire.Request, refusedBytes int64) (result pollResult) {
	reserve := w.consumer.Reserve
	switch {
	case reserve == nil:
		return pollResult{response: w.session.db.routeRequest(ctx, request)}
	case refusedBytes == 0:
		result.response = w.routePoll(ctx, request)
	default:
		var err error
		if result.release, err = reserve(refusedBytes); err != nil {
			return pollResult{response: wire.ErrorResponse(err), refusedBytes: refusedBytes}
		}
		request.Poll.IsShortPage = request.Poll.MaxBytes == 0
		if result.response = w.session.db.routeRequest(ctx, request); result.response.Code == wire.Code_CODE_OVERLOADED {
			result.refusedBytes = refusedBytes
		}
	}
	var byteCount, largestBytes int
	for _, item := range result.response.Items {
		byteCount, largestBytes = byteCount+item.MeasureMemory(), max(largestBytes, item.MeasureMemory())
	}
	if int64(byteCount) <= refusedBytes {
		return result
	}
	if result.release != nil {
		result.release()
	}
	var err error
	if result.release, err = reserve(int64(byteCount)); err != nil {
		if result.response = wire.ErrorResponse(err); largestBytes > wire.MaxPollBytes {
			result.refusedBytes = int64(largestBytes + wire.MaxPollBytes) // That covers a short page.
		}
	}
	return result
}

// routePoll shortens a page for which no memory is left. Stalled consumers keep their pages, and a short one needs none of the memory for large data.
func (w *watcher) routePoll(ctx context.Context, request *wire.Request) *wire.Response {
	if request.Poll.MaxBytes == 0 {
		_, _, memoryBytes := request.Poll.GetPageLimits()
		release, err := w.consumer.Reserve(int64(memoryBytes))
		if request.Poll.IsShortPage = err != nil; err == nil {
			defer release()
		}
	}
	return w.session.db.routeRequest(ctx, request)
}

// appendEvents appends the events of a poll's items.
func appendEvents(events []Event, items []*wire.Item) ([]Event, error) {
	for _, item := range items {
		event := Event{Type: EventPut, TenantID: keyspace.TenantID(item.TenantId), Key: item.Key, Value: item.Value, Timestamp: hlc.Timestamp(item.Timestamp)}
		if event.ExpiresAt, event.IsExpired = decodeExpiry(item); item.Deleted {
			event.Type, event.Value = EventDelete, nil
		}
		if event.TenantID == keyspace.CatalogTenant {
			var tenant wire.Tenant
			id, isIndexKey := bytes.CutPrefix(item.Key, []byte(keyspace.TenantIndexPrefix))
			if err := tenant.UnmarshalVT(item.Value); err != nil || !isIndexKey || len(id) != 8 {
				return events, wire.Errorf(wire.Code_CODE_OUTCOME_UNKNOWN, "the catalog's key %q at timestamp %d is not a tenant's record", item.Key, item.Timestamp)
			}
			event = Event{Type: EventTenantCreated, TenantID: keyspace.TenantID(binary.BigEndian.Uint64(id)), TenantName: tenant.Name, Timestamp: event.Timestamp}
			if item.Deleted {
				event.Type = EventTenantDeleted
			}
		}
		events = append(events, event)
	}
	return events, nil
}
