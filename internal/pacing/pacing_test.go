package pacing

import (
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func startPacer(t *testing.T) *Pacer {
	t.Helper()
	pacer, err := New()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, pacer.Close()) })
	return pacer
}

func TestPaceRunsAReadyReaderFirst(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pacer := startPacer(t)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	var readCount atomic.Int64
	var group sync.WaitGroup
	group.Go(func() {
		for _, err := reader.Read(make([]byte, 1)); err == nil; _, err = reader.Read(make([]byte, 1)) {
			readCount.Add(1)
		}
	})
	const writeCount = 200
	for range writeCount {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		pacer.quantumEnd.Store(0)
		pacer.Pace()
	}
	// Without the poll, the reader would run only once this goroutine blocks.
	require.Greater(t, readCount.Load(), int64(writeCount/2))
	require.NoError(t, writer.Close())
	group.Wait()
}

func TestFSWritesAndSyncsAndReportsErrors(t *testing.T) {
	path := filepath.Join(t.TempDir(), "000001.sst")
	file, err := NewFS().Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("table"))
	require.NoError(t, err)
	require.NoError(t, file.SyncData())
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	require.Error(t, file.Sync())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "table", string(content))
}
