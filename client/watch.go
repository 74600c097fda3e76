package client

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"time"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// WatchQuery selects the events of a watch. The zero value selects all keys, from the present.
type WatchQuery struct {
	// Key, unless it is nil, selects one key. Otherwise the other three restrict the keys as in [ScanQuery].
	Key, Prefix, Start, End []byte
	// Since, if not 0, starts the watch above that timestamp. Unlike Cursor, it detects no earlier rollback.
	Since Timestamp
	// Cursor, if not empty, continues after the [EventResolved] or the scan that returned it. The keys must be selected as they were then.
	// It excludes Since and WithInitialScan.
	Cursor string
	// WithInitialScan first yields a put for each value at the start. IsKeysOnly leaves each Value empty.
	WithInitialScan, IsKeysOnly bool
	// MaxDelay is the longest that an event waits to share a response with others, from 1 ms to 10 s. 0 is 2 ms, or 50 ms for all tenants.
	// ProgressInterval is how often the resolved timestamp of idle keys advances, from 50 ms to 10 s. 0 is 1 s.
	MaxDelay, ProgressInterval time.Duration
	// Hold, if not 0, keeps a snapshot behind the watch. The cursors of its last Hold then stay valid for Hold after it ends or stalls.
	Hold time.Duration
	// StartTimeout is how long the watch waits for all of its shards before its first event. 0 is 5 s.
	StartTimeout time.Duration
}

// EventType is a string with the name that the HTTP API uses.
type EventType = kvclient.EventType

const (
	// EventPut has TenantID, Key, Value, Timestamp and ExpiresAt.
	EventPut = kvclient.EventPut
	// EventDelete has TenantID, Key, Timestamp and IsExpired.
	EventDelete = kvclient.EventDelete
	// EventResolved has Cursor, and a Timestamp that all later events are above. That is 0 until an initial scan is complete.
	EventResolved = kvclient.EventResolved
	// EventTenantCreated has TenantID, TenantName and Timestamp. Only a watch of all tenants yields it.
	EventTenantCreated = kvclient.EventTenantCreated
	// EventTenantDeleted has TenantID, and a Timestamp above all of that tenant's writes.
	EventTenantDeleted = kvclient.EventTenantDeleted
)

// Event is one element of a watch. Its Type says which fields are set. Later releases may add types.
type Event struct {
	Type       EventType
	TenantID   TenantID
	TenantName string
	Key, Value []byte
	Timestamp  Timestamp
	// Cursor is opaque and URL-safe.
	Cursor string
	// IsExpired and ExpiresAt are as in [Item].
	IsExpired bool
	ExpiresAt Timestamp
}

// Watch iterates over every version of the selected keys, in timestamp order for each key. The first event is an [EventResolved], and the
// watch yields every write that begins after it. The iteration ends after [EventTenantDeleted], or with an error, also once ctx is done.
//
// It continues through failovers and outages by itself. It fails with [ErrBelowWatermark] if cleanup passes it, and with
// [ErrHistoryChanged] after a rollback. A slow caller delays only its own watch.
func (t *Tenant) Watch(ctx context.Context, query WatchQuery) iter.Seq2[Event, error] {
	return iterateEvents(ctx, query, t.handle.Watch)
}

// Watch is [Tenant.Watch] for all keys of all tenants, with their creations and deletions. It needs the role read-all.
func (c *Client) Watch(ctx context.Context, query WatchQuery) iter.Seq2[Event, error] {
	return iterateEvents(ctx, query, c.session.Watch)
}

var errIterationEnded = errors.New("the caller has ended the iteration")

func iterateEvents(ctx context.Context, query WatchQuery, watch func(context.Context, kvclient.WatchQuery, kvclient.Consumer) error) iter.Seq2[Event, error] {
	query.Key, query.Prefix, query.Start, query.End = bytes.Clone(query.Key), bytes.Clone(query.Prefix), bytes.Clone(query.Start), bytes.Clone(query.End)
	return func(yield func(Event, error) bool) {
		err := watch(ctx, kvclient.WatchQuery(query), kvclient.Consumer{Deliver: func(events []kvclient.Event) error {
			for _, event := range events {
				if event.Key, event.Value = bytes.Clone(event.Key), bytes.Clone(event.Value); !yield(Event(event), nil) {
					return errIterationEnded
				}
			}
			return nil
		}})
		if err != nil && !errors.Is(err, errIterationEnded) {
			yield(Event{}, wrapError(ctx, err))
		}
	}
}

// PartitionCursor divides the keys of a cursor between at most count cursors, for as many consumers. Each gets about the same
// number of shards, so fewer shards give fewer cursors. All get the creations and deletions of tenants. It performs no I/O.
func PartitionCursor(cursor string, count int) ([]string, error) {
	return kvclient.PartitionCursor(cursor, count)
}
