package server

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxWatchRequestBytes admits the longest cursor.
	maxWatchRequestBytes = kvclient.MaxTokenLength + maxDocumentBytes
	// watchChunkBytes ends a write or a message after the event that reaches it.
	watchChunkBytes = 64 << 10
	// watchPieceBytes is the unit in which the progress of a stream is counted.
	watchPieceBytes = 16 << 10
	// cursorCopyCount counts a cursor as text, decoded, and as the next one.
	cursorCopyCount = 3
	// closingTimeout is how long a stopping node waits for a consumer that does not read.
	closingTimeout = 500 * time.Millisecond
)

var errStopping = wire.Errorf(wire.Code_CODE_UNAVAILABLE, "the node is stopping; continue from the last cursor on another node")

// watchRequest is a decoded watch of HTTP or gRPC.
type watchRequest struct {
	// tenant is empty for all tenants.
	tenant   string
	tenantID keyspace.TenantID
	after    hlc.Timestamp
	query    kvclient.WatchQuery
}

// parseDurations sets the query's durations from those of the arguments that are not nil.
func (r *watchRequest) parseDurations(maxDelay, progressInterval, hold *string) error {
	return cmp.Or(parseOptionalDuration("max_delay", maxDelay, &r.query.MaxDelay),
		parseOptionalDuration("progress_interval", progressInterval, &r.query.ProgressInterval), parseOptionalDuration("hold", hold, &r.query.Hold))
}

// eventStream is the response of a watch. Other calls may share its connection, so a stall is measured and ended on the stream.
type eventStream interface {
	// sendEvents returns once events have left the process.
	sendEvents(events []kvclient.Event) error
	// getSentBytes and abort may be called on any goroutine. abort makes sendEvents fail.
	getSentBytes() int64
	abort()
}

// serveWatch passes events to stream until the watch, ctx, the caller's token or the node ends.
func serveWatch(ctx context.Context, config *Config, memory *callMemory, request *watchRequest, stream eventStream) error {
	db, err := config.GetDB()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var isSending atomic.Bool
	go func(done <-chan struct{}) {
		select {
		case <-config.Closing:
			cancel(errStopping)
			if time.Sleep(closingTimeout); isSending.Load() {
				memory.connection.Abort()
			}
		case <-done:
		}
	}(ctx.Done())
	metrics := config.Watches.Open()
	defer metrics.Close()
	polls := &pollMemory{call: memory, pages: map[*admission.Reservation]bool{}}
	tasks := memory.newStreamReservation()
	defer tasks.Release()
	reserveTasks := func(byteCount int64) error {
		if byteCount += cursorCopyCount * int64(len(request.query.Cursor)); !tasks.TryResize(byteCount) {
			return tasks.DescribeShortage(byteCount)
		}
		return nil
	}
	if err := reserveTasks(0); err != nil {
		return err
	}
	memory.releaseExcess(0) // A watch never ends, so it keeps none of the memory for requests.
	memory.connection.LimitUnsentBytes(watchChunkBytes)
	consumer := kvclient.Consumer{Reserve: polls.reserve, ReserveTasks: reserveTasks, CheckRetry: config.CheckUsable, EndsWhenUnreachable: true, IsBuffered: true}
	consumer.Deliver = func(events []kvclient.Event) error {
		isSending.Store(true)
		defer isSending.Store(false)
		defer admission.WatchTransfer(stream.getSentBytes, polls.isNeeded, stream.abort)()
		if err := stream.sendEvents(events); err != nil {
			return err
		}
		metrics.RecordDelivery(summarizeEvents(events))
		return nil
	}
	ctx = kvclient.WithReservation(ctx, nil) // The call would keep each result until its end.
	if session := auth.GetPrincipal(ctx).NewSession(db, request.after); request.tenant == "" {
		err = session.Watch(ctx, request.query, consumer)
	} else {
		err = session.Tenant(request.tenant, request.tenantID).Watch(ctx, request.query, consumer)
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// summarizeEvents returns the number of changes, and the last resolved timestamp or 0.
func summarizeEvents(events []kvclient.Event) (changeCount int, resolved hlc.Timestamp) {
	for index := range events {
		if events[index].Type == kvclient.EventResolved {
			resolved = events[index].Timestamp
		} else {
			changeCount++
		}
	}
	return changeCount, resolved
}

func (m *callMemory) newStreamReservation() *admission.Reservation {
	return new(m.account.Small.NewReservation(m.owner.WithClass(admission.OpenStreams), nil))
}

// pollMemory charges the responses to the polls of one watch until the consumer has read them.
type pollMemory struct {
	call  *callMemory
	mutex sync.Mutex
	// pages has the reservations of large responses.
	pages map[*admission.Reservation]bool
}

func (m *pollMemory) reserve(byteCount int64) (release func(), err error) {
	if byteCount <= admission.SmallBytes {
		small := m.call.account.Small.NewReservation(m.call.owner.WithClass(admission.Events), nil)
		if !small.TryResize(byteCount) {
			return nil, small.DescribeShortage(byteCount)
		}
		return small.Release, nil
	}
	page := new(m.call.account.Calls.NewReservation(m.call.owner.WithClass(admission.Events), m.call.connection))
	if !page.TryResize(byteCount) {
		return nil, page.DescribeShortage(byteCount)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pages[page] = true
	return func() {
		page.Release()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		delete(m.pages, page)
	}, nil
}

func (m *pollMemory) isNeeded() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for page := range m.pages {
		if page.IsNeeded() {
			return true
		}
	}
	return m.call.isNeeded()
}
