package kvclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func FuzzDecodeCursor(f *testing.F) {
	digest := digestCursor("acme", keyRange{})
	f.Add(cursor{timestamp: 5, tenant: 1, checksum: 7}.encode(digest), []byte{checksumEvidence})
	f.Add(" \n", []byte{2, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, text string, position []byte) {
		for _, text := range []string{text, pageToken{timestamp: 1, position: position}.encode(digest)} {
			decoded, err := decodeCursor(text, digest)
			if err != nil {
				requireCode(t, wire.Code_CODE_INVALID_ARGUMENT, err)
				continue
			}
			repeated, err := decodeCursor(decoded.encode(digest), digest)
			require.NoError(t, err)
			require.Equal(t, decoded, repeated)
		}
	})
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
