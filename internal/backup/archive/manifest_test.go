package archive

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/backup/objectstore/storetest"
)

// nonconformingStore breaks its first response after 10 bytes and errorText.
type nonconformingStore struct {
	objectstore.Store
	errorText    string
	ignoresRange bool
	requestCount int
}

func (s *nonconformingStore) Open(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if s.ignoresRange {
		offset = 0
	}
	reader, err := s.Store.Open(ctx, name, offset, length)
	if s.requestCount++; s.requestCount > 1 {
		return reader, err
	}
	return io.NopCloser(io.MultiReader(io.LimitReader(reader, 10), strings.NewReader(s.errorText), iotest.ErrReader(io.ErrUnexpectedEOF))), err
}

func TestManifestIsReadAgainAfterAMismatchOfAResumedDownload(t *testing.T) {
	for name, store := range map[string]*nonconformingStore{"error text": {errorText: "internal error"}, "ignored range": {ignoresRange: true}} {
		t.Run(name, func(t *testing.T) {
			store.Store = &storetest.Memory{}
			expected := writeNumbered(t, &Archive{Store: store.Store}, 1)
			source := &Archive{Store: store, Retry: func(ctx context.Context, read func(context.Context) error) error {
				if read(ctx) == nil {
					return nil
				}
				return read(ctx)
			}}
			manifest, err := source.ReadManifest(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, expected.SHA256, manifest.SHA256)
		})
	}
}

func TestSectionIsReadAgainAfterAMismatchOfAResumedDownload(t *testing.T) {
	memory := &storetest.Memory{}
	section := uploadItems(t, &Archive{Store: memory}, 1, 1, makeVersion("key", "value", 1))[0]
	archive := &Archive{
		Store: &nonconformingStore{Store: memory, errorText: "<Error>"},
		Retry: func(ctx context.Context, read func(context.Context) error) error { return read(ctx) },
	}
	items, err := archive.ReadSection(t.Context(), section)
	require.NoError(t, err)
	require.Equal(t, "value", string(items[0].Value))
}
