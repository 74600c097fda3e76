package transfer

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// listResumableTimestamps returns the timestamps of the snapshots that outlast a test.
func (f *fixture) listResumableTimestamps() (timestamps []client.Timestamp) {
	for _, snapshot := range f.listSnapshots() {
		if time.Until(snapshot.ExpiresAt.Time()) > 50*time.Minute {
			timestamps = append(timestamps, snapshot.Timestamp)
		}
	}
	return timestamps
}

func TestExportThatFailsAtItsStartHoldsSince(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("acme", "key", "1")
	base, _ := f.runExportAll(t.TempDir())
	sinceFlag, checksumFlag := "--since="+base.Timestamp.String(), "--since-checksum="+base.Checksum.String()

	// A future --at fails the second snapshot, as an unavailable shard does without --at.
	future := client.TimestampFromTime(time.Now().Add(time.Hour))
	expectedFlags := "--at " + future.String() + " --since " + base.Timestamp.String()
	for _, atFlags := range [][]string{{"--at", future.String()}, {"--at", future.String()}, nil} {
		message := f.requireFailure("", append([]string{"export-all", directory, sinceFlag, checksumFlag}, atFlags...)...)
		require.Contains(t, message, "future_timestamp")
		require.Contains(t, message, "Repeat the command with "+expectedFlags)
		require.Equal(t, []client.Timestamp{base.Timestamp}, f.listResumableTimestamps())
	}
	require.Contains(t, f.requireFailure("", "export-all", directory), "resume it with only "+expectedFlags)
	changes, _ := f.runExportAll(directory, sinceFlag, checksumFlag, "--at", base.Timestamp.String())
	require.Equal(t, base.Timestamp, changes.Timestamp, "an explicit --at replaces one that was never held")
	require.Empty(t, f.listSnapshots())

	// A run without --at records the timestamp 0.
	directory = t.TempDir()
	require.Contains(t, f.requireFailure("", "export-all", directory, sinceFlag, checksumFlag, "--at", future.String()), "future_timestamp")
	require.Equal(t, []client.Timestamp{base.Timestamp}, f.listResumableTimestamps())
	incomplete, err := os.ReadFile(filepath.Join(directory, "incomplete.json"))
	require.NoError(t, err)
	incomplete = bytes.ReplaceAll(incomplete, []byte(future.String()), []byte("0"))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "incomplete.json"), incomplete, 0o600))
	require.Contains(t, f.requireFailure("", "export-all", directory), "resume it with only --since "+base.Timestamp.String())
	changes, _ = f.runExportAll(directory, sinceFlag, checksumFlag)
	require.Less(t, changes.Timestamp, future)
	require.Empty(t, f.listSnapshots())

	// A directory in place of the temporary file fails the manifest's write, as a full volume does.
	directory = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "incomplete.json.partial"), 0o700))
	require.Contains(t, f.requireFailure("", "export-all", directory, sinceFlag, checksumFlag), "snapshot delete")
	require.Contains(t, f.listResumableTimestamps(), base.Timestamp)
}

func TestWrongSinceChecksumAbandonsOnlyANewExport(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	since := f.put(f.createTenant("acme"), "key", "1")
	arguments := []string{"export-all", directory, "--since", since.String(), "--since-checksum", "0123456789abcdef"}
	require.Contains(t, f.requireFailure("", arguments...), "start again with a full export")
	require.Empty(t, f.listSnapshots())
	require.NoFileExists(t, filepath.Join(directory, "incomplete.json"))

	manifest, _ := f.runExportAll(directory, "--since", since.String(), uncheckedFlag)
	require.NoError(t, os.Rename(filepath.Join(directory, "export.json"), filepath.Join(directory, "incomplete.json")))
	message := f.requireFailure("", arguments...)
	require.Contains(t, message, "start again with a full export")
	require.Contains(t, message, "snapshot delete")
	require.NotContains(t, message, "Repeat the command")
	require.ElementsMatch(t, []client.Timestamp{since, manifest.Timestamp}, f.listResumableTimestamps(), "the snapshots precede the check")
}
