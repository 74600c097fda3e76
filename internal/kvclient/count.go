package kvclient

import (
	"bytes"
	"context"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// maxRequestsPerCount bounds the work of one page of a count. A shard counts at most 10,000 keys for each request.
const maxRequestsPerCount = 16

// CountQuery has the fields of ScanQuery.
type CountQuery struct {
	Prefix, Start, End []byte
	PageToken          string
}

// Count has the totals of one page.
type Count struct {
	// Timestamp is the same for all pages of a query.
	Timestamp                      hlc.Timestamp
	KeyCount, KeyBytes, ValueBytes uint64
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// CountPage makes the shards count the next live keys of query. It selects the timestamp as ScanPage does.
func (t *Tenant) CountPage(ctx context.Context, query CountQuery, options ReadOptions) (Count, error) {
	keys, err := (&ScanQuery{Prefix: query.Prefix, Start: query.Start, End: query.End}).computeRange()
	if err != nil {
		return Count{}, err
	}
	digest := digestQuery("count", t.name, query.Prefix, query.Start, query.End)
	if query.PageToken != "" {
		var token pageToken
		if t, token, err = t.resumeQuery(query.PageToken, digest, options.At); err != nil {
			return Count{}, err
		}
		if bytes.Compare(token.position, keys.start) < 0 || len(token.position) > maxBoundBytes {
			return Count{}, errTokenMismatch
		}
		keys.start, options.At = token.position, Explicit(token.timestamp)
	}
	ctx, cancel := t.session.db.router.WithDefaultTimeout(ctx)
	defer cancel()
	totals, tenant := t.read(ctx, keys.start, options, func(ctx context.Context, view readView) *wire.Response {
		if keys.isEmpty() {
			return t.probeKey(ctx, view, keys.start)
		}
		db, span := t.session.db, keyspace.UserSpan(view.tenant, keys.start, keys.end)
		if response := db.scanOnlyShard(ctx, view, span, func() *wire.Response { return db.countKeys(ctx, view, keys) }); response != nil {
			return response
		}
		return t.readAtFreshTimestamp(ctx, view, span, func(ctx context.Context, view readView) *wire.Response { return db.countKeys(ctx, view, keys) })
	})
	if err := totals.Err(); err != nil {
		return Count{}, err
	}
	count := Count{Timestamp: hlc.Timestamp(totals.Timestamp), KeyCount: totals.ItemCount, KeyBytes: totals.KeyBytes, ValueBytes: totals.ValueBytes}
	if len(totals.ResumeKey) > 0 {
		count.NextPageToken = pageToken{timestamp: count.Timestamp, tenant: tenant, position: totals.ResumeKey}.encode(digest)
	}
	return count, nil
}

// countKeys ends the page at a refusal by a rate limit, under which a repeat of the whole page might never pass.
// In a current view, the first shard chooses the timestamp, and the count ends unless that one holds all keys.
func (db *DB) countKeys(ctx context.Context, view readView, keys keyRange) *wire.Response {
	totals, span := &wire.Response{Timestamp: uint64(view.at)}, keyspace.UserSpan(view.tenant, keys.start, keys.end)
	for index := range maxRequestsPerCount {
		part := db.sendRequest(ctx, view.newUsageRequest(keys))
		if part.Code == wire.Code_CODE_OVERLOADED && index > 0 {
			break
		} else if part.Code != wire.Code_CODE_OK {
			return part
		}
		addUsage(totals, part)
		if view.at == 0 {
			view.at, totals.Timestamp, totals.Route = hlc.Timestamp(part.Timestamp), part.Timestamp, part.Route
		}
		if totals.ResumeKey, keys.start = part.ResumeKey, part.ResumeKey; len(part.ResumeKey) == 0 || (totals.Route != nil && !routeCovers(totals.Route, span)) {
			break
		}
	}
	return totals
}
