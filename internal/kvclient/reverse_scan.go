package kvclient

import (
	"bytes"
	"context"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// shardScanner sends one scan request to the shard that holds the start of keys.
type shardScanner func(ctx context.Context, view readView, keys keyRange) *wire.Response

// scanLastShard reads one page, in descending order, from the shard that holds the end of keys. The
// response's ResumeKey is the exclusive end of the remaining keys, or empty if there are none.
func (db *DB) scanLastShard(ctx context.Context, view readView, keys keyRange, scanShard shardScanner) *wire.Response {
	span := keyspace.UserSpan(view.tenant, keys.start, keys.end)
	for {
		parts := db.router.SplitByShard(ctx, span)
		start := parts[len(parts)-1].Start.UserKey()
		response := scanShard(ctx, view, keyRange{start, keys.end})
		switch {
		case response.Code != wire.Code_CODE_OK:
			return response
		case response.Route.GetShard() == nil:
			return wire.Refusef(wire.Code_CODE_UNAVAILABLE, "the response to a reverse scan has no route")
			// safeguard: T9-reverse-scan-route
		case !routeReaches(response.Route, span.End):
			span.Start = response.Route.Shard.EndKey // The shard has split.
			continue
		case len(response.ResumeKey) == 0:
			response.ResumeKey = start
		}
		if bytes.Equal(response.ResumeKey, keys.start) {
			response.ResumeKey = nil
		}
		return response
	}
}
