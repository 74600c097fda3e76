package bootmemory

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

// runAsUser changes the user of the whole process, so its caller must not be a parallel test.
func runAsUser(t *testing.T, userID int, function func(*File)) {
	if err := syscall.Seteuid(userID); err != nil {
		t.Skipf("cannot become user %d: %v", userID, err)
	}
	defer func() { require.NoError(t, syscall.Seteuid(0)) }()
	prefix, err := getDirectoryPrefix()
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(prefix+strconv.Itoa(userID))) })
	directory, err := CreateDirectory()
	require.NoError(t, err)
	file := NewFile(vfs.Default, directory, "token")
	function(file)
	require.NoError(t, file.Close())
}

func TestRecordSurvivesAChangeOfUser(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("changing the user needs root")
	}
	// No account has these IDs, and no concurrent test process.
	firstUserID := 1<<30 + 2*os.Getpid()
	runAsUser(t, firstUserID, func(file *File) {
		require.NoError(t, file.Save(&wire.ObservedSync{BootId: 7, Sequence: 1}, &wire.BootRecord{BootId: 7}))
	})
	runAsUser(t, firstUserID+1, func(file *File) {
		observed, _, err := file.Load()
		require.NoError(t, err)
		require.NotNil(knownissue.ExpectFailure(t), observed)
	})
}
