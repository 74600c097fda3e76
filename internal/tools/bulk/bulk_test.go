package bulk

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

func TestCallRepeatsARefusalWhileTheJobProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		job, startedAt := Job{Timeout: 30 * time.Second, Progress: &Progress{}}, time.Now()
		err := job.Call(t.Context(), func(context.Context) error {
			if time.Since(startedAt) < time.Minute {
				job.Progress.AddRecords(1, 1)
			}
			return client.ErrOverloaded
		})
		require.ErrorIs(t, err, client.ErrOverloaded)
		require.InDelta(t, 90, time.Since(startedAt).Seconds(), 2)
	})
}

func TestFetchOutlastsATenantFarAboveItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		attemptCount := 0
		_, err := Fetch(t.Context(), Job{Timeout: 30 * time.Second, Progress: &Progress{}}, func(context.Context) (int, error) {
			if attemptCount++; attemptCount < 1000 {
				return 0, client.ErrOverloaded
			}
			return 0, nil
		})
		require.NoError(t, err)
	})
}

func TestDirectoryNeedsNoReadableParent(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root reads every directory")
	}
	parent := filepath.Join(t.TempDir(), "parent")
	path := filepath.Join(parent, "export")
	require.NoError(t, createDirectory(path))
	require.NoError(t, os.Chmod(parent, 0o100))
	t.Cleanup(func() { require.NoError(t, os.Chmod(parent, DirectoryMode)) })
	lock, err := LockDirectory(path)
	require.NoError(t, err)
	defer lock.Close()
	require.NoError(t, exportDirectory{lock}.commitManifest(&Manifest{}))
}

func TestDirectoryIsCreatedInAnUnreadableParent(t *testing.T) {
	if os.Geteuid() == 0 {
		t.Skip("root reads every directory")
	}
	parent := t.TempDir()
	require.NoError(t, os.Chmod(parent, 0o300))
	t.Cleanup(func() { require.NoError(t, os.Chmod(parent, DirectoryMode)) })
	lock, err := LockDirectory(filepath.Join(parent, "backups", "week-1"))
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

// Two mounts of one share have the locks of its regular files in common, but not that of a directory. So have two directories with hard links.
func TestLockReachesAnotherMount(t *testing.T) {
	first, second := t.TempDir(), t.TempDir()
	lock, err := LockDirectory(first)
	require.NoError(t, err)
	names, err := lock.Readdirnames(0)
	require.NoError(t, err)
	for _, name := range names {
		require.NoError(t, os.Link(filepath.Join(first, name), filepath.Join(second, name)))
	}
	_, err = LockDirectory(second)
	require.ErrorContains(t, err, "cannot lock")
	require.NoError(t, lock.Close())
	lock, err = LockDirectory(second)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

func TestLockExcludesThePreviousRelease(t *testing.T) {
	path := t.TempDir()
	directory, err := os.Open(path)
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(directory.Fd()), syscall.LOCK_EX))
	_, err = LockDirectory(path)
	require.ErrorIs(t, err, syscall.EWOULDBLOCK)

	require.NoError(t, directory.Close())
	locked, err := LockDirectory(path)
	require.NoError(t, err)
	require.NoError(t, locked.Close())
}
