package kvclient

import (
	"cmp"
	"context"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// resolvedPerInterval is the most resolved events in a progress interval, apart from those of Consumer.IsBuffered.
	resolvedPerInterval = 4
	// Those follow the result that reaches minBytesPerCursor, or bytesPerCursorByte times the length of a longer cursor.
	minBytesPerCursor, bytesPerCursorByte = 64 << 10, 8
)

// watcher runs one watch. The caller's task owns its state and calls the consumer, and each poll has a task of its own.
// A part's next poll starts only after its events have been delivered, so a slow consumer is a slow poller, and no node queues for it.
type watcher struct {
	session  *Session
	query    *WatchQuery
	consumer Consumer
	// position has the segments only until the parts take them.
	position cursor
	first    *watchPart
	hold     *watchHold

	tasks   *task.Group
	results resultQueue
	// pollCount counts the polls in progress, of which pageCount are pages.
	pollCount, pageCount int
	awaitingPage         []readyPart
	// reservedCount is the number of polls that the consumer has accounted for.
	reservedCount int

	// isStarted is set once every segment is verified.
	isStarted bool
	// resolved is the timestamp of the last resolved event.
	resolved hlc.Timestamp
	// nextResolvedAt is the earliest time of the next one, which is due if hasResults is set.
	nextResolvedAt time.Time
	hasResults     bool
	// bytesUntilResolved counts the items down to the next resolved event of Consumer.IsBuffered.
	bytesUntilResolved int

	// These are reused by each batch of results.
	batch  []pollResult
	events []Event
	ready  []readyPart
}

// readyPart is a part whose next poll is due once the events have been delivered.
type readyPart struct {
	*watchPart
	delay pollDelay
}

// run first has every shard check the cursor within starting, so that a refused one yields no event.
func (w *watcher) run(ctx, starting context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	w.tasks = task.NewGroup(w.session.db.runtime)
	defer func() {
		cancel()
		w.tasks.Wait()
		releaseResults(w.results.results)
	}()
	if err := w.reserveTasks(len(w.position.segments)); err != nil {
		return err
	}
	w.divideSegments(starting)
	if err := w.verifySegments(ctx, starting); err != nil {
		return err
	}
	if w.query.Hold != 0 {
		w.hold = &watchHold{session: w.session, tenant: w.position.tenant, duration: w.query.Hold, tasks: w.tasks, snapshotID: w.position.holdID}
		if err := w.hold.start(starting, w.listSegments().getLowestTimestamp()); err != nil {
			return err
		}
	}
	w.isStarted, w.hasResults = true, true
	for part := w.first; part != nil; part = part.next {
		w.ready = append(w.ready, readyPart{watchPart: part})
	}
	return w.deliverEvents(ctx)
}

func (w *watcher) divideSegments(ctx context.Context) {
	link := &w.first
	for _, whole := range w.position.segments {
		for _, span := range w.session.db.router.SplitByShard(ctx, whole.span) {
			whole.span = span
			*link = newWatchPart(segments{whole}, nil)
			w.ready, link = append(w.ready, readyPart{watchPart: *link}), &(*link).next
		}
	}
	w.position.segments = nil
}

func (w *watcher) verifySegments(ctx, starting context.Context) error {
	for {
		if err := w.startReadyPolls(starting); err != nil || w.pollCount == 0 {
			return err
		}
		if err := w.receiveResults(ctx, starting); err != nil || ctx.Err() != nil {
			return describeEnd(ctx, err)
		}
	}
}

// reserveTasks keeps the memory of the most polls so far, so that a watch that has started lacks none until its shards split.
func (w *watcher) reserveTasks(pollCount int) error {
	if w.consumer.ReserveTasks == nil || pollCount <= w.reservedCount {
		return nil
	}
	w.reservedCount = pollCount
	return w.consumer.ReserveTasks(int64(pollCount) * pollTaskBytes)
}

func describeEnd(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the watch has ended: %v", context.Cause(ctx))
	}
	return err
}

func (w *watcher) deliverEvents(ctx context.Context) error {
	runtime := w.session.db.runtime
	// waiting ends at nextResolvedAt while a resolved event is deferred.
	waiting, stopWaiting := ctx, context.CancelFunc(func() {})
	defer func() { stopWaiting() }()
	deletionBackoff := task.NewBackoff(minPollBackoff, maxPollBackoff)
	for {
		if now := runtime.Now(); w.hasResults && !now.Before(w.nextResolvedAt) {
			if err := w.addResolved(ctx, now); err != nil {
				releaseResults(w.batch)
				return describeEnd(ctx, err)
			}
			stopWaiting()
			waiting, w.hasResults, w.nextResolvedAt = ctx, false, now.Add(w.query.ProgressInterval/resolvedPerInterval)
		} else if w.hasResults && waiting == ctx {
			waiting, stopWaiting = runtime.WithTimeout(ctx, w.nextResolvedAt.Sub(now))
		}
		if err := w.flushEvents(); err != nil {
			return err
		}
		if err := w.startReadyPolls(ctx); err != nil {
			return err
		}
		if w.pollCount == 0 { // Only fenced parts have no poll.
			if isDelivered, err := w.attemptDeletion(ctx, &deletionBackoff); isDelivered || err != nil {
				return err
			}
			w.hasResults = true
			continue
		}
		if err := w.receiveResults(waiting, ctx); err != nil || ctx.Err() != nil {
			releaseResults(w.batch)
			return describeEnd(ctx, err)
		}
	}
}

func (w *watcher) flushEvents() (err error) {
	if len(w.events) > 0 {
		err = w.consumer.Deliver(w.events)
	}
	releaseResults(w.batch)
	clear(w.events)
	w.events, w.batch = w.events[:0], w.batch[:0]
	if cap(w.events) > maxKeptEventCount {
		w.events = nil
	}
	return err
}

// maxKeptEventCount bounds the buffer that a watch keeps after a burst.
const maxKeptEventCount = 1024

func releaseResults(results []pollResult) {
	for _, result := range results {
		if result.release != nil {
			result.release()
		}
	}
	clear(results)
}

func (w *watcher) startReadyPolls(ctx context.Context) error {
	if err := w.reserveTasks(w.pollCount + len(w.awaitingPage) + len(w.ready)); err != nil {
		return err
	}
	for len(w.awaitingPage) > 0 && w.pageCount < maxPageCount {
		part := w.awaitingPage[0]
		if w.awaitingPage = w.awaitingPage[1:]; !part.isAbsorbed {
			w.startPoll(ctx, part.watchPart, part.delay)
		}
	}
	for _, part := range w.ready {
		if !part.isAbsorbed && !part.isFenced() && (w.isStarted || part.findUnverified() >= 0) {
			w.startPoll(ctx, part.watchPart, part.delay)
		}
	}
	w.ready = w.ready[:0]
	return nil
}

// receiveResults waits for results until waiting is done. It repeats a poll after a transient failure unless retrying is done.
func (w *watcher) receiveResults(waiting, retrying context.Context) (err error) {
	w.batch = w.results.take(waiting, w.session.db.runtime, w.batch)
	var failure error
	for _, result := range w.batch {
		part, response := result.part, result.response
		if part.isUnreachable = isTransient(response.Code) && response.Code != wire.Code_CODE_OVERLOADED; part.isUnreachable {
			failure = response.Err()
		}
		part.cancelPoll()
		part.cancelPoll, part.refusedBytes, w.hasResults = nil, result.refusedBytes, true
		if w.pollCount--; result.plan.isPage {
			w.pageCount--
		}
		switch {
		case part.isAbsorbed:
		case response.Code == wire.Code_CODE_OK:
			if w.events, err = appendEvents(w.events, response.Items); err != nil {
				return err
			}
			w.advancePart(result)
			if err := w.resolveByBytes(retrying, response.Items); err != nil {
				return err
			}
		case !isTransient(response.Code) || retrying.Err() != nil || w.session.db.router.IsClosed():
			return response.Err()
		default:
			if w.consumer.CheckRetry != nil {
				if err := w.consumer.CheckRetry(); err != nil {
					return err
				}
			}
			// A page's slot is not kept for a shard that does not answer. After a refusal, a small poll would only take the page's share of a rate limit.
			part.needsPage = part.needsPage && response.Code == wire.Code_CODE_OVERLOADED
			w.ready = append(w.ready, readyPart{part, pollDelay{duration: part.backoff.Get()/2 + task.RandomDuration(w.session.db.runtime, part.backoff.Get())}})
			part.backoff.Double()
		}
	}
	if failure != nil && w.consumer.EndsWhenUnreachable && !w.reachesAnyShard() {
		return wire.Errorf(wire.Code_CODE_UNAVAILABLE, "no shard of the watch serves this node; continue from the last cursor on another node: %v", failure)
	}
	return nil
}

// reachesAnyShard ignores the parts that need no more polls.
func (w *watcher) reachesAnyShard() bool {
	for part := w.first; part != nil; part = part.next {
		if !part.isUnreachable && !part.isFenced() {
			return true
		}
	}
	return false
}

// resolveByBytes follows the events of items.
func (w *watcher) resolveByBytes(ctx context.Context, items []*wire.Item) error {
	if !w.consumer.IsBuffered || len(items) == 0 {
		return nil
	}
	for _, item := range items {
		w.bytesUntilResolved -= item.MeasureMemory()
	}
	if w.bytesUntilResolved > 0 {
		return nil
	}
	return w.addResolved(ctx, w.session.db.runtime.Now())
}

func isTransient(code wire.Code) bool {
	switch code {
	case wire.Code_CODE_UNAVAILABLE, wire.Code_CODE_OVERLOADED, wire.Code_CODE_CEILING_EXHAUSTED, wire.Code_CODE_CLOCK_SKEW, wire.Code_CODE_OUTCOME_UNKNOWN:
		return true
	default:
		return false
	}
}

func (w *watcher) advancePart(result pollResult) {
	part, response := result.part, result.response
	w.session.Observe(hlc.Timestamp(response.Timestamp))
	part.advance(result.plan, response)
	part.backoff.Reset()
	switch {
	case response.Route != nil:
		for _, piece := range part.regroup(response.Route.Shard.Span()) {
			w.ready = append(w.ready, readyPart{watchPart: piece})
		}
	case part.needsPage:
		w.ready = append(w.ready, readyPart{watchPart: part})
	default:
		w.ready = append(w.ready, readyPart{part, pollDelay{duration: w.query.MaxDelay, isAligned: true}})
	}
}

func (w *watcher) listSegments() (all segments) {
	for part := w.first; part != nil; part = part.next {
		all = append(all, part.segments...)
	}
	return all
}

// addResolved follows the events of all results so far. No timestamp is resolved during an initial scan, whose values may be of any age.
func (w *watcher) addResolved(ctx context.Context, now time.Time) (err error) {
	position, lowest := w.position, hlc.Max
	position.segments = w.listSegments()
	for _, current := range position.segments {
		if current.needsScan {
			lowest = 0
		} else if current.fencedAt == 0 {
			// safeguard: W1-lowest-timestamp
			lowest = min(lowest, current.timestamp)
		}
	}
	if lowest == hlc.Max { // Only the deletion remains.
		lowest = cmp.Or(w.resolved, position.segments.getLowestTimestamp())
	}
	if w.hold != nil {
		position.holdID, err = w.hold.advance(ctx, position.segments.getLowestTimestamp(), now)
	}
	w.resolved = lowest
	text := position.encode()
	w.events, w.bytesUntilResolved = append(w.events, Event{Type: EventResolved, Timestamp: lowest, Cursor: text}), max(minBytesPerCursor, bytesPerCursorByte*len(text))
	return cmp.Or(err, checkCursorLength(text))
}
