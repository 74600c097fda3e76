package datadir

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/task"
)

// fingerprintByContent stands in for the inode number, which a memory file system lacks.
func fingerprintByContent(fileSystem vfs.FS) FingerprintFunction {
	return func(path string) (string, error) {
		file, err := fileSystem.Open(path)
		if err != nil {
			return "", err
		}
		defer file.Close()
		content, err := io.ReadAll(file)
		return "file:" + string(content), err
	}
}

// restoreMarker gives the marker with number the fingerprint of a copied file.
func restoreMarker(t *testing.T, fileSystem vfs.FS, number uint64) {
	t.Helper()
	require.NoError(t, writeRecord(fileSystem, testPath+"/"+formatMarkerName(number), []byte("copy")))
}

func TestNoCrashMakesTheOriginalACopy(t *testing.T) {
	states := collectCrashStates(vfs.NewCrashableMem(), func(fileSystem vfs.FS) {
		require.NoError(t, openDirectory(t, fileSystem).Close())
		require.NoError(t, createMember(t, fileSystem).Close())
		directory := openDirectory(t, fileSystem)
		require.NoError(t, directory.Quarantine())
		createStorage(t, directory, "new")
	})
	for _, state := range states {
		require.False(t, openDirectory(t, state).IsCopy())
		require.False(t, openDirectory(t, loseUnsynced(state)).IsCopy())
	}
}

func TestCopyStaysACopyUntilAccepted(t *testing.T) {
	memory := vfs.NewCrashableMem()
	original := openDirectory(t, memory)
	require.NoError(t, original.Close())
	restoreMarker(t, memory, original.Identity().MarkerNumber)
	for _, state := range collectCrashStates(memory, func(fileSystem vfs.FS) { createMember(t, fileSystem) }) {
		require.True(t, openDirectory(t, state).IsCopy())
	}
	for _, accept := range []func(*Directory) error{(*Directory).AcceptCopy, (*Directory).Quarantine} {
		state := loseUnsynced(memory)
		require.NoError(t, accept(openDirectory(t, state)))
		require.False(t, openDirectory(t, loseUnsynced(state)).IsCopy())
	}
}

func TestRestoreThatSkipsUnchangedFilesIsACopy(t *testing.T) {
	memory := vfs.NewMem()
	original := createMember(t, memory)
	require.NoError(t, original.Close())
	require.NoError(t, vfs.Copy(memory, testPath+"/"+identityName, "/saved"))
	require.NoError(t, openDirectory(t, memory).Close())

	require.NoError(t, vfs.Copy(memory, "/saved", testPath+"/"+identityName))
	if _, err := memory.Stat(testPath + "/" + formatMarkerName(original.Identity().MarkerNumber)); err != nil {
		restoreMarker(t, memory, original.Identity().MarkerNumber)
	}
	require.True(t, openDirectory(t, memory).IsCopy())
}

func TestDirectoryWithoutItsMarkerIsACopy(t *testing.T) {
	memory := vfs.NewMem()
	original := createMember(t, memory)
	require.NoError(t, original.Close())
	require.NoError(t, memory.Remove(testPath+"/"+formatMarkerName(original.Identity().MarkerNumber)))
	require.True(t, openDirectory(t, memory).IsCopy())
}

// Open completes a pending quarantine, which must not store the fingerprint of the copied files.
func TestCopyOfEveryCrashStateIsACopy(t *testing.T) {
	memory := vfs.NewCrashableMem()
	require.NoError(t, createMember(t, memory).Close())
	states := collectCrashStates(memory, func(fileSystem vfs.FS) {
		directory := openDirectory(t, fileSystem)
		require.NoError(t, directory.Quarantine())
		createStorage(t, directory, "new")
	})
	for index, state := range states {
		directory, err := Open(state, func(string) (string, error) { return "copy", nil }, testPath, task.System{}, 0)
		require.NoError(t, err)
		require.True(t, directory.IsCopy(), "crash state %d of %d", index, len(states))
	}
}

func TestRestoreOfTheStorageAloneIsACopy(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, createMember(t, memory).Close())
	directory, err := Open(memory, func(path string) (string, error) {
		if memory.PathDir(path) != testPath {
			return "copy", nil
		}
		return fingerprintByContent(memory)(path)
	}, testPath, task.System{}, 0)
	require.NoError(t, err)
	require.True(t, directory.IsCopy())
}

func TestRestoreIntoAnOpenDirectoryIsACopy(t *testing.T) {
	memory := vfs.NewCrashableMem()
	directory := createMember(t, memory)
	restoreMarker(t, memory, directory.Identity().MarkerNumber)
	require.NoError(t, directory.ReplaceMarker())
	require.True(t, openDirectory(t, loseUnsynced(memory)).IsCopy())
	require.NoError(t, directory.DeleteQuarantined(testNodeID-1))
	require.True(t, openDirectory(t, loseUnsynced(memory)).IsCopy())
}

func TestRetryOfAFailedMarkerReplacementKeepsTheOriginal(t *testing.T) {
	for failingIndex := 1; ; failingIndex++ {
		memory, remainingCount := vfs.NewCrashableMem(), 0
		directory := createMember(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
			if remainingCount--; remainingCount == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		remainingCount = failingIndex
		_ = directory.ReplaceMarker()
		if remainingCount > 0 {
			return
		}
		states := collectCrashStates(memory, func(fileSystem vfs.FS) {
			directory.fileSystem = fileSystem
			require.NoError(t, directory.ReplaceMarker())
		})
		for _, state := range states {
			require.False(t, openDirectory(t, state).IsCopy(), "call %d failed", failingIndex)
		}
	}
}
