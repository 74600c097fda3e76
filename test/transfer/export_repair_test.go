package transfer

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestExportOfAllTenantsRewritesDamagedFiles(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("acme", "a", "1", "b", "2", "c", "3")
	f.createTenant("empty")
	manifest, paths := f.runExportAll(directory)
	path := filepath.Join(directory, paths[0])
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, isComplete := range []bool{true, false} {
		// A size of -1 removes the file.
		for _, size := range []int{-1, 0, 5, bytes.IndexByte(content, '\n') + 1} {
			if size < 0 {
				require.NoError(t, os.Remove(path))
			} else {
				require.NoError(t, os.Truncate(path, int64(size)))
			}
			if !isComplete {
				require.NoError(t, os.Remove(filepath.Join(directory, "export.json")))
				incomplete := fmt.Appendf(nil, `{"format_version":%d,"cluster_id":%q,"timestamp":"%d","catalog_checksum":"%d"}`,
					manifest.FormatVersion, manifest.ClusterID, manifest.Timestamp, manifest.CatalogChecksum)
				require.NoError(t, os.WriteFile(filepath.Join(directory, "incomplete.json"), incomplete, 0o600))
			}
			repaired, _ := f.runExportAll(directory, "--at", manifest.Timestamp.String())
			require.Equal(t, manifest, repaired)
		}
	}
	require.NoError(t, os.WriteFile(path, bytes.Replace(content, []byte(`"value":"2"`), []byte(`"value":"3"`), 1), 0o600))
	require.Contains(t, f.requireFailure("", "import", "-t", "empty", path), "has a changed")
	f.runExportAll(directory, "--at", manifest.Timestamp.String())
	require.Empty(t, f.listSnapshots())
	other := startFixture(t, localcluster.Config{NodeCount: 1})
	require.Contains(t, other.requireFailure("", "export-all", directory, "--at", manifest.Timestamp.String()), "is of cluster")
}

func TestFailedRepairChangesNoFileOfTheExport(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("acme", "key", "1")
	manifest, paths := f.runExportAll(directory)
	require.NoError(t, os.Truncate(filepath.Join(directory, paths[0]), 5))
	manifestPath := filepath.Join(directory, "export.json")
	content, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	// The cluster's data differs from the export's, as after a rollback of its disks.
	content = bytes.Replace(content, []byte(manifest.Checksum.String()), []byte((*manifest.Checksum + 1).String()), 1)
	require.NoError(t, os.WriteFile(manifestPath, content, 0o600))
	readFiles := func() map[string]string {
		files := map[string]string{}
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		for _, entry := range entries {
			content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
			require.NoError(t, err)
			files[entry.Name()] = string(content)
		}
		return files
	}
	expected := readFiles()
	require.Contains(t, f.requireFailure("", "export-all", directory, "--at", manifest.Timestamp.String()), "rolled back")
	require.Equal(t, expected, readFiles())
	require.Empty(t, f.listSnapshots())
}

func TestFailedRepeatOfExportStaysResumable(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("acme", "key", "1")
	manifest, paths := f.runExportAll(directory)
	require.NoError(t, os.Rename(filepath.Join(directory, "export.json"), filepath.Join(directory, "incomplete.json")))
	require.NoError(t, os.Remove(filepath.Join(directory, paths[0])))
	// A directory in place of a temporary file fails its write, as a full volume does.
	for _, name := range []string{paths[0], "incomplete.json"} {
		blocked := filepath.Join(directory, name+".partial")
		require.NoError(t, os.Mkdir(blocked, 0o700))
		f.requireFailure("", "export-all", directory)
		require.NoError(t, os.Remove(blocked))
		snapshots := f.listSnapshots()
		require.NotEmpty(t, snapshots, "after a failed write of %s", name)
		for _, snapshot := range snapshots {
			require.Equal(t, manifest.Timestamp, snapshot.Timestamp)
			require.Greater(t, time.Until(snapshot.ExpiresAt.Time()), 50*time.Minute)
		}
	}
	f.runExportAll(directory)
}

func TestImportRefusesEmptyInput(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	f.createTenant("target")
	output, _, err := f.runCommand("", "export", "-t", "missing")
	require.Error(t, err)
	require.Contains(t, f.requireFailure(output, "import", "-t", "target", "-"), "--allow-empty")
	f.requireSuccess(output, "import", "-t", "target", "--allow-empty", "-")
}

func TestImportLoadsAnOversizedGroup(t *testing.T) {
	t.Parallel()
	f, value := startFixture(t, localcluster.Config{NodeCount: 1}), make([]byte, 1<<20)
	tenant, err := f.store.CreateGroupedTenant(t.Context(), "acme", "/", 1)
	require.NoError(t, err)
	for index := range client.MaxGroupBytes/len(value) + 2 {
		_, err := tenant.Put(t.Context(), fmt.Appendf(nil, "large/%d", index), value, client.IgnoreGroupLimit())
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		value = append(value, 0)
		_, err := tenant.Put(t.Context(), []byte("large/0"), value)
		return err != nil
	}, waitTimeout, pollInterval)
	const input = `{"key":"large/new","value":"1"}`
	require.Contains(t, f.requireFailure(input, "import", "-t", "acme", "-"), "--ignore-group-limit")
	f.requireSuccess(input, "import", "-t", "acme", "--ignore-group-limit", "-")
	require.Equal(t, "1", f.readTenant(tenant)["large/new"])
}
