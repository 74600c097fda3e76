package kvclient

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	defaultMaxDelay, defaultAllTenantsMaxDelay = 2 * time.Millisecond, 50 * time.Millisecond
	defaultProgressInterval                    = time.Second
	minMaxDelay, minProgressInterval, minHold  = time.Millisecond, 50 * time.Millisecond, time.Second
	maxHold                                    = 365 * 24 * time.Hour
)

// WatchQuery is documented in package client.
type WatchQuery struct {
	Key, Prefix, Start, End     []byte
	Since                       hlc.Timestamp
	Cursor                      string
	WithInitialScan, IsKeysOnly bool
	MaxDelay, ProgressInterval  time.Duration
	Hold                        time.Duration
	StartTimeout                time.Duration
}

// EventType has the names that all interfaces use.
type EventType string

// The types of events are documented in package client.
const (
	EventPut           EventType = "put"
	EventDelete        EventType = "delete"
	EventResolved      EventType = "resolved"
	EventTenantCreated EventType = "tenant_created"
	EventTenantDeleted EventType = "tenant_deleted"
)

// Event is documented in package client. Its Key and Value must not be modified, and keep their whole response in memory.
type Event struct {
	Type       EventType
	TenantID   keyspace.TenantID
	TenantName string
	Key, Value []byte
	Timestamp  hlc.Timestamp
	Cursor     string
	IsExpired  bool
	ExpiresAt  hlc.Timestamp
}

// Consumer takes the events of a watch.
type Consumer struct {
	// Deliver gets the next events, of which the first is EventResolved. It may block, must not keep the slice, and ends the watch by an error.
	Deliver func([]Event) error
	// Reserve, unless it is nil, accounts for byteCount bytes of results until release. It is called on any task. After an error the watch tries again later.
	Reserve func(byteCount int64) (release func(), err error)
	// ReserveTasks, unless it is nil, accounts for byteCount bytes of polls in place of the previous ones. An error ends the watch.
	ReserveTasks func(byteCount int64) error
	// CheckRetry, unless it is nil, precedes the repeat of a failed poll. An error ends the watch.
	CheckRetry func() error
	// EndsWhenUnreachable ends the watch once none of its shards serves it, because its consumer may reach them through another node.
	// While one does, the watch continues: no other side of a partition could serve all of them.
	EndsWhenUnreachable bool
	// IsBuffered says that Deliver returns before the events are handled. Resolved events are then also spaced by bytes,
	// because a buffer fills within one interval, and a slow reader would find no cursor in it.
	IsBuffered bool
}

func checkDuration(name string, value, low, high time.Duration) error {
	if value != 0 && (value < low || value > high) {
		return wire.InvalidArgumentf("%s is %v, expected %v to %v", name, value, low, high)
	}
	return nil
}

// prepare validates q, sets its defaults, and returns its keys.
func (q *WatchQuery) prepare(isAllTenants bool) (keys keyRange, err error) {
	hasRange := len(q.Prefix)+len(q.Start)+len(q.End) > 0
	switch {
	case isAllTenants && (hasRange || q.Key != nil):
		return keys, wire.InvalidArgumentf("a watch of all tenants takes no key, prefix, start or end")
	case q.Key != nil && hasRange:
		return keys, wire.InvalidArgumentf("key excludes prefix, start and end")
	case q.Cursor != "" && (q.Since != 0 || q.WithInitialScan):
		return keys, wire.InvalidArgumentf("cursor excludes since and initial_scan; it continues an initial scan that is incomplete")
	case q.Key != nil:
		keys, err = keyRange{q.Key, append(slices.Clone(q.Key), 0)}, wire.ValidateKeyValue(q.Key, nil)
	default:
		keys, err = (&ScanQuery{Prefix: q.Prefix, Start: q.Start, End: q.End}).computeRange()
	}
	if keys.isEmpty() {
		return keys, wire.InvalidArgumentf("no key has the prefix, is at or above start, and is below end")
	}
	err = cmp.Or(err, checkDuration("max_delay", q.MaxDelay, minMaxDelay, wire.MaxPollWait), checkDuration("hold", q.Hold, minHold, maxHold),
		checkDuration("progress_interval", q.ProgressInterval, minProgressInterval, wire.MaxPollWait))
	if isAllTenants {
		q.MaxDelay = cmp.Or(q.MaxDelay, defaultAllTenantsMaxDelay)
	}
	q.MaxDelay, q.ProgressInterval = cmp.Or(q.MaxDelay, defaultMaxDelay), cmp.Or(q.ProgressInterval, defaultProgressInterval)
	q.StartTimeout = cmp.Or(q.StartTimeout, wire.DefaultTimeout)
	return keys, err
}

// Watch passes the tenant's changes to consumer until ctx is done or an error occurs. It returns nil only after EventTenantDeleted.
func (t *Tenant) Watch(ctx context.Context, query WatchQuery, consumer Consumer) error {
	if err := wire.ValidateTenantName(t.name); err != nil {
		return err
	}
	return t.session.watch(ctx, t.name, &query, consumer, func(ctx context.Context, keys keyRange, position *cursor) (since hlc.Timestamp, err error) {
		switch {
		case query.Cursor != "":
			// safeguard: watch-tenant
			if !t.matchesPin(position.tenant) {
				err = describeReplacedTenant(*position)
			}
		case query.Since == 0:
			var response *wire.Response
			response, position.tenant = t.read(ctx, keys.start, ReadOptions{}, func(ctx context.Context, view readView) *wire.Response {
				return t.probeKey(ctx, view, keys.start)
			})
			if err = response.Err(); err == nil {
				since, err = t.session.readStartTimestamp(ctx, keyspace.UserSpan(position.tenant, keys.start, keys.end))
			}
		default:
			var info TenantInfo
			info, err = t.resolveFrom(ctx, query.Since)
			// A restored tenant has values from before its creation.
			since, position.tenant, query.WithInitialScan = max(query.Since, info.CreatedAt), info.ID, query.WithInitialScan || query.Since < info.CreatedAt
		}
		return since, err
	})
}

// resolveFrom returns the tenant that had the name at timestamp, or else the one that has it now.
func (t *Tenant) resolveFrom(ctx context.Context, timestamp hlc.Timestamp) (TenantInfo, error) {
	if t.info.ID != 0 && timestamp >= t.info.CreatedAt {
		return t.info, nil
	}
	info, _, err := t.resolveName(ctx, timestamp, 0) // The catalog refuses a timestamp from before a restore (S7).
	switch {
	case wire.CodeOf(err) != wire.Code_CODE_TENANT_NOT_FOUND:
	case t.info.ID != 0:
		return t.info, nil
	default:
		info, _, err = t.resolveName(ctx, 0, t.session.Timestamp())
	}
	return info, err
}

// Watch passes the changes of all tenants to consumer until ctx is done or an error occurs.
func (s *Session) Watch(ctx context.Context, query WatchQuery, consumer Consumer) error {
	return s.watch(ctx, "", &query, consumer, func(ctx context.Context, _ keyRange, _ *cursor) (hlc.Timestamp, error) {
		switch {
		case query.Cursor != "":
			return 0, nil
		case query.Since == 0:
			return s.readStartTimestamp(ctx, keyspace.FullSpan())
		}
		// Only the catalog refuses a timestamp from before a restore, which has kept no deletes (S7).
		_, err := s.callController(ctx, &wire.ControlRequest{Operation: &wire.ControlRequest_ListTenants{ListTenants: &wire.ListTenantsRequest{At: uint64(query.Since)}}})
		return query.Since, err
	})
}

// readStartTimestamp returns a fresh timestamp of span (T9), without the watermark entries that a read at it would cause.
func (s *Session) readStartTimestamp(ctx context.Context, span keyspace.Span) (fresh hlc.Timestamp, err error) {
	request := &wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, After: uint64(s.Timestamp()), RequireQuorum: true, IgnoresWatermark: true}
	err = s.db.router.VisitShards(ctx, span, request, func(response *wire.Response) { fresh = max(fresh, hlc.Timestamp(response.Timestamp)) })
	return fresh, err
}

// watch takes an empty tenantName for all tenants. Without a cursor, findStart sets position.tenant and returns the timestamp to start from.
func (s *Session) watch(ctx context.Context, tenantName string, query *WatchQuery, consumer Consumer,
	findStart func(ctx context.Context, keys keyRange, position *cursor) (hlc.Timestamp, error),
) error {
	keys, err := query.prepare(tenantName == "")
	position := cursor{query: digestCursor(tenantName, keys)}
	if err == nil && query.Cursor != "" {
		if position, err = decodeCursorOf(query.Cursor, tenantName, keys); err == nil && len(position.segments) == 0 {
			err = errDamagedCursor
		}
	}
	if err != nil {
		return err
	}
	starting, cancel := s.db.runtime.WithTimeout(ctx, query.StartTimeout)
	defer cancel()
	since, err := findStart(starting, keys, &position)
	if err != nil {
		return err
	}
	if query.Cursor == "" {
		for _, span := range listWatchedSpans(position.tenant, keys) {
			position.segments = append(position.segments, segment{span: span, timestamp: since, needsScan: query.WithInitialScan})
		}
	}
	w := &watcher{session: s, query: query, consumer: consumer, position: position}
	return w.run(ctx, starting)
}
