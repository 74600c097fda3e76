package restore

import (
	"context"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// partialStore fails each read after responseBytes, either immediately or at the read's timeout.
type partialStore struct {
	objectstore.Store
	responseBytes int64
	isHung        bool
	requestCount  int
}

type zeroReader struct{}

func (zeroReader) Read(buffer []byte) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func (s *partialStore) Open(ctx context.Context, _ string, _, _ int64) (io.ReadCloser, error) {
	if s.requestCount++; s.isHung {
		<-ctx.Done()
	}
	return io.NopCloser(io.MultiReader(io.LimitReader(zeroReader{}, s.responseBytes), iotest.ErrReader(io.ErrUnexpectedEOF))), nil
}

func TestTaskFailsWithinAMinuteOfReadsWithoutProgress(t *testing.T) {
	for name, store := range map[string]*partialStore{
		"no response":               {isHung: true},
		"16 kbit/s":                 {isHung: true, responseBytes: 60_000},
		"10 bytes for each request": {responseBytes: 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				worker := &Worker{Node: Node{Runtime: task.System{}}}
				source := &archive.Archive{Store: store, Retry: worker.newReadRetry()}
				require.NoError(t, source.Retry(t.Context(), func(context.Context) error { return nil }))
				startedAt := time.Now()
				_, err := source.ReadSection(t.Context(), &wire.Section{ObjectName: "data/a", StoredBytes: 1 << 20})
				require.LessOrEqual(t, time.Since(startedAt), time.Minute+minRetryDelay)
				require.Less(t, store.requestCount, 30)
				require.Greater(t, store.requestCount, 1)
				require.ErrorIs(t, err, io.ErrUnexpectedEOF)
			})
		})
	}
}
