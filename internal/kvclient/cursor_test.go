package kvclient

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func makeCursor(tenant keyspace.TenantID, name string, spans ...keyspace.Span) cursor {
	c := cursor{query: digestCursor(name, keyRange{}), tenant: tenant, holdID: 3}
	for index, span := range spans {
		c.segments = append(c.segments, segment{span: span, timestamp: hlc.Timestamp(50 + index), lineageID: 7, appliedTimestamp: 51})
	}
	return c
}

func FuzzDecodeCursor(f *testing.F) {
	valid := makeCursor(1, "acme", keyspace.UserSpan(1, nil, []byte("m")), keyspace.UserSpan(1, []byte("m"), []byte("n")), keyspace.UserSpan(1, []byte("x"), nil))
	decoded, err := decodeCursor("\uFEFF" + valid.encode() + "\r\n")
	require.NoError(f, err)
	require.Equal(f, valid, decoded)
	token, err := decodePageToken(valid.encode(), cursorChecksumSeed)
	require.NoError(f, err)
	f.Add(valid.encode(), token.position)
	f.Add(" \n", []byte{cursorFormat, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, text string, position []byte) {
		for _, text := range []string{text, pageToken{timestamp: 1, position: position}.encode(cursorChecksumSeed)} {
			decoded, err := decodeCursor(text)
			if err != nil {
				requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, err)
				continue
			}
			repeated, err := decodeCursor(decoded.encode())
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
			if cursors, err := PartitionCursor(text, 2); err == nil {
				_, err = decodeCursor(cursors[0])
				require.NoError(t, err)
			}
		}
	})
}

// A node polls with its own credentials for the callers of HTTP and gRPC.
func TestForgedCursorReachesNoOtherKeys(t *testing.T) {
	_, tenant := newTenant(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	consumer := Consumer{Deliver: func([]Event) error { return errors.New("the watch has started") }}
	scoped := tenant.session.db.NewScopedSession(0, TenantInfo{ID: 1, Name: "own"}, false).Tenant("own", 0)
	for _, span := range []keyspace.Span{keyspace.TenantSpan(2), keyspace.TenantIndexSpan(), {Start: keyspace.MakeKey(1, nil)}} {
		err := scoped.Watch(ctx, WatchQuery{Cursor: makeCursor(1, "own", span).encode()}, consumer)
		require.ErrorContains(t, err, "cursor belongs to", "a forged span was polled")
	}
	err := scoped.Watch(ctx, WatchQuery{Cursor: makeCursor(2, "own", keyspace.TenantSpan(2)).encode()}, consumer)
	require.ErrorContains(t, err, "re-created", "another tenant was polled")
	err = scoped.Watch(ctx, WatchQuery{Cursor: makeCursor(allTenants, "own", keyspace.TenantSpan(2)).encode()}, consumer)
	require.ErrorContains(t, err, "cursor belongs to")
	err = tenant.session.Watch(ctx, WatchQuery{Cursor: makeCursor(allTenants, "", keyspace.TenantSpan(keyspace.CatalogTenant)).encode()}, consumer)
	require.ErrorContains(t, err, "cursor belongs to", "the catalog's tokens were polled")
}

func TestPageTokenAndCursorAreNotInterchangeable(t *testing.T) {
	_, tenant := newTenant(t)
	putValue(t, tenant, "a", "v")
	putValue(t, tenant, "b", "v")
	first, err := tenant.ScanPage(t.Context(), ScanQuery{WithCursor: true, Limit: 1}, ReadOptions{})
	require.NoError(t, err)
	require.Empty(t, first.Cursor)
	last, err := tenant.ScanPage(t.Context(), ScanQuery{WithCursor: true, PageToken: first.NextPageToken}, ReadOptions{})
	require.NoError(t, err)
	require.NotEmpty(t, last.Cursor)
	plain, err := tenant.ScanPage(t.Context(), ScanQuery{Limit: 1}, ReadOptions{})
	require.NoError(t, err)
	for _, query := range []ScanQuery{
		{Cursor: first.NextPageToken}, {PageToken: last.Cursor}, {PageToken: first.NextPageToken},
		{Cursor: last.Cursor, PageToken: first.NextPageToken}, {WithCursor: true, PageToken: plain.NextPageToken},
		{Cursor: last.Cursor, UncheckedSince: 1}, {Cursor: last.Cursor, End: []byte("b")},
	} {
		_, err := tenant.ScanPage(t.Context(), query, ReadOptions{})
		requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, err)
	}
}

func TestNoCursorExceedsTheLimitOfARequest(t *testing.T) {
	cluster, tenant := newTenant(t)
	for index := range 220 {
		cluster.splitShard(1, fmt.Sprintf("%04000d", index))
	}
	cluster.intercept = func(request *wire.Request) *wire.Response {
		if request.Evidence == nil {
			return nil
		}
		shard := cluster.findShard(1, string(request.Key)).route.Shard
		response := &wire.Response{Timestamp: 1000, Evidence: &wire.Evidence{LineageId: shard.ShardId, Timestamp: 1000}}
		if request.Operation == wire.Operation_OPERATION_SCAN && len(shard.EndKey) > 0 {
			response.ResumeKey = keyspace.Key(shard.EndKey).UserKey()
		}
		return response
	}
	tenant = cluster.newSession().Tenant(tenant.name, 0)
	err := tenant.Watch(t.Context(), WatchQuery{}, Consumer{Deliver: func([]Event) error { return errors.New("the watch has a cursor") }})
	requireCode(t, wire.Code_CODE_TOO_LARGE, err)
	var page Page
	for err = nil; err == nil; require.Empty(t, len(page.Cursor)) {
		page, err = tenant.ScanPage(t.Context(), ScanQuery{WithCursor: true, PageToken: page.NextPageToken}, ReadOptions{})
	}
	requireCode(t, wire.Code_CODE_TOO_LARGE, err)
}
