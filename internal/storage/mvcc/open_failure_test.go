package mvcc

import (
	"log/slog"
	"strings"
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
