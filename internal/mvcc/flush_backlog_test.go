package mvcc

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestWritesAreDelayedOnlyWhileFlushesAreBehind(t *testing.T) {
	t.Parallel()
	const memtableBytes, valueBytes = 1 << 20, 16 << 10
	resumeFlushes := make(chan struct{})
	engine, err := Open(testDirectory, Options{
		FS: vfs.NewMem(), MemoryBytes: 4 * memtableBytes, Logger: slog.New(slog.DiscardHandler), Pace: func() { <-resumeFlushes },
	})
	require.NoError(t, err)
	f, keyCount := &fixture{Engine: engine, t: t}, 0
	writeBytes := func(byteCount int) {
		for range byteCount / valueBytes {
			keyCount++
			f.write(func(batch *Batch) { putVersion(batch, fmt.Sprint(keyCount), 1, make([]byte, valueBytes)) })
		}
	}
	writeBytes(memtableBytes * 3 / 2)
	require.Zero(t, f.getWriteDelay(valueBytes))
	writeBytes(memtableBytes * 3 / 4)
	firstDelay := f.getWriteDelay(valueBytes)
	require.Positive(t, firstDelay)
	writeBytes(memtableBytes / 4)
	require.Greater(t, f.getWriteDelay(valueBytes), firstDelay)

	close(resumeFlushes)
	require.NoError(t, f.Flush())
	require.Zero(t, f.getWriteDelay(valueBytes))
	require.NoError(t, f.Close())
}
