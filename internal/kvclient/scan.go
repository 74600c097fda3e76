package kvclient

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"slices"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	// maxBoundBytes admits the successor of the longest key as a scan bound.
	maxBoundBytes = keyspace.MaxKeyBytes + 1
	// maxRequestsPerPage bounds how many empty shards or runs of tombstones one page skips.
	maxRequestsPerPage = 8
)

// ScanQuery selects the keys that have Prefix and lie in [Start, End). An empty field does not restrict.
type ScanQuery struct {
	Prefix, Start, End []byte
	// WithCursor makes the last page return a Cursor.
	WithCursor bool
	// Cursor, if not empty, selects the last write of each key that was written since the scan that returned it, deletes included. It implies WithCursor.
	Cursor string
	// UncheckedSince, if not 0, selects the net changes above it, and detects no rollback.
	UncheckedSince hlc.Timestamp
	// Limit is the most items in a page. 0 is the default.
	Limit int
	// PageToken is empty for the first page. Later pages repeat the other fields, except for Limit.
	PageToken string
	// IsReverse returns the same keys in descending order.
	IsReverse bool
	// IsKeysOnly leaves each item's Value empty, and does not read it.
	IsKeysOnly bool
}

// HistoryQuery selects a page of one key's versions.
type HistoryQuery struct {
	Key []byte
	// Limit and PageToken are as in ScanQuery.
	Limit     int
	PageToken string
}

// Item is one version of a key.
type Item struct {
	Key, Value []byte
	// Timestamp is that of the write.
	Timestamp hlc.Timestamp
	// IsDeleted marks a tombstone, which only a history and a scan of changes show.
	IsDeleted bool
	// IsExpired marks a tombstone that the expiry of the previous version has written.
	IsExpired bool
	// ExpiresAt is the expiry of Value, or 0 for none.
	ExpiresAt hlc.Timestamp
}

// Page may be short, or even empty, without being the last.
type Page struct {
	// Timestamp is the one read at. It is the same for all pages of a query.
	Timestamp hlc.Timestamp
	Items     []Item
	// NextPageToken is empty on the last page.
	NextPageToken string
	// Cursor is set on the last page of a scan with WithCursor or Cursor.
	Cursor string
	// Checksum and SinceChecksum are the mvcc.ScanChecksums of the page's key range, if requested.
	Checksum, SinceChecksum uint64
	// CompleteSince is set for a history, which has the value at that timestamp and every later version. It can rise between pages.
	CompleteSince hlc.Timestamp
}

func decodePage(response *wire.Response) Page {
	page := Page{Timestamp: hlc.Timestamp(response.Timestamp), Items: make([]Item, len(response.Items))}
	for index, item := range response.Items {
		page.Items[index] = Item{
			Key: slices.Clip(item.Key), Value: slices.Clip(item.Value),
			Timestamp: hlc.Timestamp(item.Timestamp), IsDeleted: item.Deleted,
		}
		page.Items[index].ExpiresAt, page.Items[index].IsExpired = decodeExpiry(item)
	}
	return page
}

func encodeLimit(limit int) (uint32, error) {
	if limit < 0 {
		return 0, wire.InvalidArgumentf("limit is %d, expected a positive number or 0 for the default", limit)
	}
	return uint32(min(limit, math.MaxInt32)), nil
}

// keyRange is the user keys in [start, end). An empty end is the end of the tenant.
type keyRange struct{ start, end []byte }

func (r keyRange) isEmpty() bool { return len(r.end) > 0 && bytes.Compare(r.start, r.end) >= 0 }

func (r keyRange) contains(key []byte) bool {
	return len(key) > 0 && bytes.Compare(r.start, key) <= 0 && !keyRange{key, r.end}.isEmpty()
}

// computeRemainder returns the keys that follow a page with resumeKey.
func (q *ScanQuery) computeRemainder(keys keyRange, resumeKey []byte) keyRange {
	if q.IsReverse {
		return keyRange{keys.start, resumeKey}
	}
	return keyRange{resumeKey, keys.end}
}

// formatKind keeps a page token from continuing a scan of another kind.
func (q *ScanQuery) formatKind() string {
	kind := "scan"
	if q.IsReverse {
		kind += "-reverse"
	}
	if q.IsKeysOnly {
		kind += "-keys"
	}
	return kind
}

func (q *ScanQuery) computeRange() (keyRange, error) {
	if length := max(len(q.Prefix), len(q.Start), len(q.End)); length > maxBoundBytes {
		return keyRange{}, wire.Errorf(wire.Code_CODE_TOO_LARGE, "prefix, start or end has %d bytes; the limit is %d", length, maxBoundBytes)
	}
	keys := keyRange{start: q.Start, end: q.End}
	if bytes.Compare(q.Prefix, keys.start) > 0 {
		keys.start = q.Prefix
	}
	if end := computePrefixEnd(q.Prefix); len(end) > 0 && (len(keys.end) == 0 || bytes.Compare(end, keys.end) < 0) {
		keys.end = end
	}
	return keys, nil
}

// GetKeyRange returns the keys that q selects.
func (q *ScanQuery) GetKeyRange() (keys KeyRange, isEmpty bool, err error) {
	selected, err := q.computeRange()
	return KeyRange{selected.start, selected.end}, selected.isEmpty(), err
}

// computePrefixEnd returns the lowest key above all keys with prefix, or nil if there is none.
func computePrefixEnd(prefix []byte) []byte {
	for index := len(prefix) - 1; index >= 0; index-- {
		if prefix[index] != math.MaxUint8 {
			return append(slices.Clone(prefix[:index]), prefix[index]+1)
		}
	}
	return nil
}

// ScanPage returns one page of live keys in bytewise order. Without options.At, the first
// page takes a timestamp that includes every write acknowledged before the call (T9).
func (t *Tenant) ScanPage(ctx context.Context, query ScanQuery, options ReadOptions) (Page, error) {
	keys, err := query.computeRange()
	if err != nil {
		return Page{}, err
	}
	limit, err := encodeLimit(query.Limit)
	if err != nil {
		return Page{}, err
	}
	if query.IsReverse && options.WithChecksums {
		return Page{}, wire.InvalidArgumentf("a reverse scan has no checksums")
	}
	cursors, err := newCursorScan(t.name, &query, keys)
	if err != nil {
		return Page{}, err
	}
	since := query.UncheckedSince
	if cursors != nil {
		since = cursors.base.segments.getLowestTimestamp()
	}
	digest := digestQuery(query.formatKind(), t.name, query.Prefix, query.Start, query.End) ^ queryDigest(since) ^ cursors.digestPages()
	if query.PageToken != "" {
		var token pageToken
		if t, token, err = t.resumeQuery(query.PageToken, digest, options.At); err != nil {
			return Page{}, err
		}
		if token.position, err = cursors.decodePosition(token); err != nil {
			return Page{}, err
		}
		if bytes.Compare(token.position, keys.start) < 0 ||
			(query.IsReverse && !keys.contains(token.position)) || len(token.position) > maxBoundBytes {
			return Page{}, errTokenMismatch
		}
		keys, options.At = query.computeRemainder(keys, token.position), Explicit(token.timestamp)
	}
	if router.GetIdleTimeout(ctx) == nil { // Progress cannot extend a context's deadline.
		var cancel context.CancelFunc
		ctx, cancel = t.session.db.router.WithDefaultTimeout(ctx)
		defer cancel()
	}
	response, tenant := t.read(ctx, keys.start, options, func(ctx context.Context, view readView) *wire.Response {
		if err := cursors.checkView(view); err != nil {
			return wire.ErrorResponse(err)
		}
		view, err := t.restrictToChanges(ctx, view, since, query.PageToken == "")
		if err != nil {
			return wire.ErrorResponse(err)
		}
		view.withChecksums, view.cursors = options.WithChecksums, cursors
		return t.scanRange(ctx, view, &query, keys, limit)
	})
	if err := response.Err(); err != nil {
		return Page{}, err
	}
	page := decodePage(response)
	page.Checksum, page.SinceChecksum = response.Checksum, response.SinceChecksum
	if len(response.ResumeKey) == 0 {
		page.Cursor = cursors.encodeCursor(tenant)
	} else {
		page.NextPageToken = pageToken{timestamp: page.Timestamp, tenant: tenant, position: cursors.encodePosition(response.ResumeKey, page.Timestamp)}.encode(digest)
	}
	if err := checkCursorLength(page.Cursor + page.NextPageToken); err != nil {
		return Page{}, err
	}
	return page, nil
}

func (t *Tenant) scanRange(ctx context.Context, view readView, query *ScanQuery, keys keyRange, limit uint32) *wire.Response {
	if keys.isEmpty() {
		return t.probeKey(ctx, view, keys.start)
	}
	db := t.session.db
	scanShard := func(ctx context.Context, view readView, keys keyRange) *wire.Response {
		request := view.newRequest(wire.Operation_OPERATION_SCAN, keys.start)
		request.EndKey, request.Limit, request.WithChecksums = keys.end, limit, view.withChecksums
		request.Reverse, request.KeysOnly, request.AcceptsExpiries = query.IsReverse, query.IsKeysOnly, true
		// The consumer may already have applied an earlier scan from this cursor, and so have a key that was absent at since.
		request.WithAllDeletes = query.Cursor != ""
		return view.cursors.sendScan(request, func(request *wire.Request) *wire.Response { return db.sendRequest(ctx, request) })
	}
	scanNextShard := func(ctx context.Context, view readView, keys keyRange) *wire.Response {
		if query.IsReverse {
			return db.scanLastShard(ctx, view, keys, scanShard)
		}
		return scanShard(ctx, view, keys)
	}
	span := keyspace.UserSpan(view.tenant, keys.start, keys.end)
	if response := db.scanOnlyShard(ctx, view, span, func() *wire.Response { return scanNextShard(ctx, view, keys) }); response != nil {
		return response
	}
	return t.readAtFreshTimestamp(ctx, view, span, func(ctx context.Context, view readView) *wire.Response {
		response := scanNextShard(ctx, view, keys)
		for count := 1; count < maxRequestsPerPage && len(response.Items) == 0 && len(response.ResumeKey) > 0; count++ {
			skipped := response
			response = scanNextShard(ctx, view, query.computeRemainder(keys, skipped.ResumeKey))
			if response.Code == wire.Code_CODE_OVERLOADED { // Under a rate limit, a repeat of the whole page might never pass.
				return skipped
			}
			response.Checksum += skipped.Checksum
			response.SinceChecksum += skipped.SinceChecksum
		}
		return response
	})
}

// scanOnlyShard lets the shard that holds all of span choose the timestamp of a current view (T14). It returns nil if there is no such shard.
func (db *DB) scanOnlyShard(ctx context.Context, view readView, span keyspace.Span, scan func() *wire.Response) *wire.Response {
	if view.at == 0 && len(db.router.SplitByShard(ctx, span)) == 1 {
		// One shard's current read is fresh only if that shard still holds the whole span: it may have split.
		if response := scan(); !isFenced(response) && (len(response.ResumeKey) == 0 || routeCovers(response.Route, span)) {
			return response
		}
	}
	return nil
}

func routeCovers(route *wire.Route, span keyspace.Span) bool {
	return routeReaches(route, span.End) && bytes.Compare(route.Shard.StartKey, span.Start) <= 0
}

// routeReaches reports whether route's shard extends at least to end.
func routeReaches(route *wire.Route, end keyspace.Key) bool {
	shard := route.GetShard()
	return shard != nil && (len(shard.EndKey) == 0 || (len(end) > 0 && bytes.Compare(shard.EndKey, end) >= 0))
}

// History returns one page of a key's retained versions, newest first, tombstones included.
func (t *Tenant) History(ctx context.Context, query HistoryQuery, options ReadOptions) (Page, error) {
	if err := wire.ValidateKeyValue(query.Key, nil); err != nil {
		return Page{}, err
	}
	limit, err := encodeLimit(query.Limit)
	if err != nil {
		return Page{}, err
	}
	digest := digestQuery("history", t.name, query.Key)
	var before uint64
	if query.PageToken != "" {
		var token pageToken
		if t, token, err = t.resumeQuery(query.PageToken, digest, options.At); err != nil {
			return Page{}, err
		}
		if len(token.position) != 8 {
			return Page{}, errTokenMismatch
		}
		options.At, before = Explicit(token.timestamp), binary.BigEndian.Uint64(token.position)
	}
	var createdAt hlc.Timestamp
	response, tenant := t.read(ctx, query.Key, options, func(ctx context.Context, view readView) *wire.Response {
		createdAt = view.createdAt
		request := view.newRequest(wire.Operation_OPERATION_HISTORY, query.Key)
		request.Limit, request.HistoryBefore = limit, before
		return t.session.db.sendRequest(ctx, request)
	})
	if err := response.Err(); err != nil {
		return Page{}, err
	}
	page := decodePage(response)
	// Without the shard's statement, only the value at the read timestamp is certain.
	// The shard knows nothing of the versions that a restored tenant, or its name, had before createdAt.
	page.CompleteSince = max(hlc.Timestamp(*cmp.Or(response.CompleteSince, &response.Timestamp)), createdAt)
	for index := range page.Items {
		page.Items[index].Key = query.Key
	}
	if count := len(page.Items); response.HasMore && count > 0 {
		position := binary.BigEndian.AppendUint64(nil, uint64(page.Items[count-1].Timestamp))
		page.NextPageToken = pageToken{timestamp: page.Timestamp, tenant: tenant, position: position}.encode(digest)
	}
	return page, nil
}
