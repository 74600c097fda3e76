package mvcc

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
)

func TestFailedRewriteDuringOpenIsReturned(t *testing.T) {
	directory, logger := createSeparatedData(t), slog.New(slog.DiscardHandler)
	// Without background work, the rewrite of the blob file stays due.
	engine, err := Open(directory, Options{Logger: logger, ManualFlush: true})
	require.NoError(t, err)
	f := &fixture{Engine: engine, t: t}
	f.sweepAll(testShard, keyspace.FullSpan(), hlc.Max)
	require.NoError(t, f.Flush())
	require.NoError(t, f.compactor.compactRanges(t.Context(), makeTagRange(tagVersion)))
	require.NoError(t, f.Close())

	// Pebble's Open can outlast the test, so its files must not be removed.
	memory := vfs.NewMem()
	require.NoError(t, memory.MkdirAll(directory, 0o755))
	_, err = vfs.Clone(vfs.Default, memory, directory, directory)
	require.NoError(t, err)

	opened := make(chan error, 1)
	fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.HasSuffix(operation.Path, blobFileSuffix) {
			return errorfs.ErrInjected
		}
		return nil
	}))
	go func() {
		engine, err := Open(directory, Options{Logger: logger, FS: fileSystem})
		if err == nil { // Rarely, Pebble schedules the rewrite only after Open.
			<-engine.failed
			err = engine.Close()
		}
		opened <- err
	}()
	select {
	case err := <-opened:
		require.ErrorIs(t, err, errorfs.ErrInjected)
	case <-time.After(faultTimeout):
		t.Fatal("Open did not return")
	}
}

// Pebble's scheduler starts a due compaction every 100 ms, also after a failed Open. That panics if Open has closed its
// file cache, which it does together with its lock. A compaction that started before the failure may continue.
func TestFailedOpenStartsNoCompaction(t *testing.T) {
	t.Parallel()
	f := newFixture(t, Options{ManualFlush: true})
	for timestamp := hlc.Timestamp(1); timestamp <= 20; timestamp++ {
		f.put("key", timestamp, []byte("value"))
		require.NoError(t, f.Flush())
	}
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpRename} {
		fileSystem := errorfs.Wrap(f.fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && strings.HasSuffix(operation.Path, ".dbtmp") {
				time.Sleep(300 * time.Millisecond)
				return syscall.ENOSPC
			}
			return nil
		}))
		_, err := Open(testDirectory, Options{Logger: f.options.Logger, FS: fileSystem})
		require.ErrorIs(t, err, syscall.ENOSPC)
		time.Sleep(300 * time.Millisecond)
		_, err = fileSystem.Lock(fileSystem.PathJoin(testDirectory, "LOCK"))
		require.Error(t, err, "Open has run its error path")
	}
}
