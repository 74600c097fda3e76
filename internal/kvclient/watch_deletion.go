package kvclient

import (
	"bytes"
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// attemptDeletion ends a watch whose parts are all fenced. The event's timestamp must be above all of the tenant's writes, which its other
// shards accept until their own fences (N2). While one of those has no fence or does not answer, it returns false after a backoff.
func (w *watcher) attemptDeletion(ctx context.Context, backoff *task.Backoff) (isDelivered bool, err error) {
	timestamp, isFenced := w.resolved+1, true
	// remaining omits only the watched keys at its start, which in a watch of the whole tenant are all.
	remaining := keyspace.TenantSpan(w.position.tenant)
	for _, current := range w.listSegments() {
		timestamp = max(timestamp, current.fencedAt)
		if bytes.Equal(current.span.Start, remaining.Start) {
			remaining.Start = current.span.End
		}
	}
	if !remaining.IsEmpty() {
		err = w.session.visitFences(ctx, remaining, func(fencedAt hlc.Timestamp) {
			timestamp, isFenced = max(timestamp, fencedAt), isFenced && fencedAt != 0
		})
	}
	switch code := wire.CodeOf(err); {
	case err == nil && isFenced:
		return true, w.consumer.Deliver([]Event{{Type: EventTenantDeleted, TenantID: w.position.tenant, Timestamp: timestamp}})
	case err == nil, code == wire.Code_CODE_OVERLOADED, code == wire.Code_CODE_BELOW_WATERMARK: // The next visit has a new timestamp.
	case !isTransient(code) || w.session.db.router.IsClosed():
		return false, describeEnd(ctx, err)
	case w.consumer.EndsWhenUnreachable:
		return false, wire.Errorf(wire.Code_CODE_UNAVAILABLE, "tenant %d is being deleted, and one of its shards does not serve this node; "+
			"continue from the last cursor on another node: %v", w.position.tenant, err)
	}
	err = w.session.db.runtime.Sleep(ctx, backoff.Get())
	backoff.Double()
	return false, describeEnd(ctx, err)
}

// visitFences passes visit the timestamp of the fence in each shard of span, which is within one tenant, or 0 for a shard without one.
func (s *Session) visitFences(ctx context.Context, span keyspace.Span, visit func(fencedAt hlc.Timestamp)) error {
	ctx, cancel := s.db.runtime.WithTimeout(ctx, wire.DefaultTimeout)
	defer cancel()
	fresh, err := s.readStartTimestamp(ctx, span)
	if err != nil {
		return err
	}
	// A poll of an empty interval returns no version.
	request := makePoll(&segment{span: span, timestamp: fresh}, pollPlan{until: fresh}, false)
	request.Poll.MaxBytes = minSmallPollBytes
	return s.db.router.VisitShards(ctx, span, request, func(response *wire.Response) { visit(hlc.Timestamp(response.Poll.GetFencedAt())) })
}
