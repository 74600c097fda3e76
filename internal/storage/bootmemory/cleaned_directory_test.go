package bootmemory

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestSaveRecreatesARemovedDirectory(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "records")
	file, record := NewFile(vfs.Default, directory, "token"), &wire.BootRecord{BootId: 7}
	file.PrepareDirectory = func() error { return os.MkdirAll(directory, 0o700) }
	for sequence := range uint64(2) {
		observed := &wire.ObservedSync{BootId: 7, Sequence: sequence}
		require.NoError(t, file.Save(observed, record))
		requireContent(t, directory, "token", observed, record)
		require.NoError(t, os.RemoveAll(directory))
	}
	require.NoError(t, file.Close())
}

func TestFailedSaveLeavesNoOutdatedRecord(t *testing.T) {
	directory := t.TempDir()
	file, record := NewFile(vfs.Default, directory, "token"), &wire.BootRecord{BootId: 7}
	var discardError error
	file.OnDiscard = func(err error) { discardError = err }
	require.NoError(t, file.Save(&wire.ObservedSync{BootId: 7, Sequence: 1}, record))
	require.NoError(t, os.MkdirAll(filepath.Join(file.GetPath()+".tmp", "obstacle"), 0o700))
	require.NoError(t, file.Save(&wire.ObservedSync{BootId: 7, Sequence: 2}, record))
	require.Error(t, discardError)
	require.NoError(t, file.SaveObservedSync(&wire.ObservedSync{BootId: 7, Sequence: 3}))
	requireContent(t, directory, "token", nil, nil)
}
