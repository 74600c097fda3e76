package transfer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// printToFile is requireSuccess with a regular file as standard output.
func (f *fixture) printToFile(arguments ...string) string {
	output, err := os.Create(filepath.Join(f.t.TempDir(), "output"))
	require.NoError(f.t, err)
	defer output.Close()
	var diagnostics strings.Builder
	command := f.newCommand(arguments...)
	command.Stdout, command.Stderr = output, &diagnostics
	require.NoError(f.t, command.Run(), &diagnostics)
	content, err := os.ReadFile(output.Name())
	require.NoError(f.t, err)
	return string(content)
}

func TestCursorFileDoesNotPassTheReaderOfAPipe(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{NodeCount: 1}), filepath.Join(t.TempDir(), "cursor")
	tenant := f.createTenant("acme")
	arguments := []string{"-t", "acme", "--cursor-file", path}
	watch, scan := append([]string{"watch"}, arguments...), append([]string{"scan"}, arguments...)
	_, interrupt := f.startWatchCommand(arguments...)
	interrupt()
	written := f.put(tenant, "parcel", "1")
	for range 2 {
		stream, interrupt := f.startWatchCommand(append(arguments, "--progress-interval", "50ms")...)
		require.Equal(t, written, stream.SkipResolved().Timestamp)
		stream.RequireResolved(written)
		stream.ReadEvent()
		interrupt()
		require.Contains(t, f.requireFailure("", scan...), "--next-cursor-file")
		require.Contains(t, f.requireSuccess("", append(scan, "--next-cursor-file", path+".next")...), "parcel")
	}
	require.Contains(t, f.requireFailure("", watch...), "-o json")
	require.NoError(t, os.Rename(path+".next", path))
	require.NotContains(t, f.printToFile(scan...), "parcel")

	f.put(tenant, "later", "1")
	f.deleteTenant(tenant)
	require.Contains(t, f.printToFile(watch...), "later")
}

func TestFailedScanLeavesNoNextCursorFile(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{NodeCount: 1}), filepath.Join(t.TempDir(), "cursor")
	f.createTenant("acme")
	f.requireSuccess("", "scan", "-t", "acme", "--cursor-file", path, "--next-cursor-file", path)
	f.requireSuccess("", "scan", "-t", "acme", "--cursor-file", path, "--next-cursor-file", path+".next")
	for _, nextPath := range []string{path + ".next", path} {
		f.requireFailure("", "scan", "-t", "absent", "--cursor-file", path, "--next-cursor-file", nextPath)
	}
	require.NoFileExists(t, path+".next")
	require.FileExists(t, path)
}

func TestMissingPartitionIsRefused(t *testing.T) {
	t.Parallel()
	f, path := startFixture(t, localcluster.Config{NodeCount: 1}), filepath.Join(t.TempDir(), "cursor")
	f.createTenant("acme")
	require.Contains(t, f.requireFailure("", "watch", "-t", "acme", "--cursor-file", path, "--partitions", "4"), "the keys are in 1")
	require.NoFileExists(t, path+".1")
	require.Contains(t, f.requireFailure("", "watch", "-t", "acme", "-o", "json", "--cursor-file", path+".2"), "names a partition")
}
