package bootmemory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// requireContent loads the file as the next process would.
func requireContent(t *testing.T, directory, diskToken string, expectedObservedSync *wire.ObservedSync, expectedRecord *wire.BootRecord) {
	t.Helper()
	observed, record, err := NewFile(vfs.Default, directory, diskToken).Load()
	require.NoError(t, err)
	require.EqualExportedValues(t, expectedObservedSync, observed)
	require.EqualExportedValues(t, expectedRecord, record)
}

func TestNextProcessLoadsTheLastSyncAndRecord(t *testing.T) {
	directory := t.TempDir()
	file := NewFile(vfs.Default, directory, "token")
	requireContent(t, directory, "token", nil, nil)
	// The second record is the shorter one, so it must not keep the end of the first.
	for index, record := range []*wire.BootRecord{{BootId: 7}, {BootId: 7}} {
		observed := &wire.ObservedSync{BootId: 6, Sequence: uint64(index)}
		require.NoError(t, file.Save(observed, record))
		requireContent(t, directory, "token", observed, record)
		observed = &wire.ObservedSync{BootId: 1<<63 | 7, Sequence: 1<<40 + uint64(index)}
		require.NoError(t, file.SaveObservedSync(observed))
		requireContent(t, directory, "token", observed, record)
		require.NoError(t, file.Close())
		requireContent(t, directory, "token", observed, record)
	}
	requireContent(t, directory, "other-token", nil, nil)
	for range 2 {
		require.NoError(t, file.Remove())
		requireContent(t, directory, "token", nil, nil)
	}
}

func TestInterruptedSaveKeepsThePreviousRecord(t *testing.T) {
	for _, failingKind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpRename} {
		directory, isFailing := t.TempDir(), false
		file := NewFile(errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing && operation.Kind == failingKind {
				return errorfs.ErrInjected
			}
			return nil
		})), directory, "token")
		observed, record := &wire.ObservedSync{BootId: 1, Sequence: 2}, &wire.BootRecord{BootId: 1}
		require.NoError(t, file.Save(observed, record))
		isFailing = true
		require.ErrorIs(t, file.Save(&wire.ObservedSync{BootId: 3, Sequence: 4}, &wire.BootRecord{BootId: 3}), errorfs.ErrInjected)
		requireContent(t, directory, "token", observed, record)
		require.NoError(t, file.Close())
	}
}

func TestCorruptFileIsAnErrorThatNamesIt(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "token"+fileSuffix)
	for _, content := range [][]byte{nil, make([]byte, observedSyncBytes-1), append(make([]byte, observedSyncBytes), 0xff)} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		_, _, err := NewFile(vfs.Default, directory, "token").Load()
		require.ErrorContains(t, err, path+" is corrupt")
	}
}
