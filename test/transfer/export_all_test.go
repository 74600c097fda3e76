package transfer

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// runExportAll checks each file against the export of its tenant, and returns the manifest and the paths in it.
func (f *fixture) runExportAll(directory string, flags ...string) (manifest bulk.Manifest, paths []string) {
	f.t.Helper()
	output := f.requireSuccess("", append([]string{"export-all", directory, "-o", "json"}, flags...)...)
	stored, err := os.ReadFile(filepath.Join(directory, "export.json"))
	require.NoError(f.t, err)
	require.JSONEq(f.t, output, string(stored))
	require.NoError(f.t, json.Unmarshal(stored, &manifest))
	for _, file := range manifest.Tenants {
		arguments := []string{"export", "-t", file.Name, "--at", manifest.Timestamp.String()}
		if file.Since != 0 {
			arguments = append(arguments, "--since", file.Since.String(), uncheckedFlag)
		}
		content, err := os.ReadFile(filepath.Join(directory, file.Path))
		require.NoError(f.t, err)
		require.Equal(f.t, f.requireSuccess("", arguments...), string(content))
		require.Len(f.t, content, int(file.ByteCount))
		paths = append(paths, file.Path)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(f.t, err)
	require.Len(f.t, entries, len(paths)+2) // The others are the manifest and the lock.
	return manifest, paths
}

func TestExportOfAllTenants(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), filepath.Join(t.TempDir(), "new")
	_, paths := f.runExportAll(t.TempDir())
	require.Empty(t, paths)
	kept, recreated := f.createTenant("kept", "deleted", "1", "unchanged", "1"), f.createTenant("recreated", "old", "1")
	since := f.createTenant("empty").Info().CreatedAt
	f.delete(kept, "deleted")
	f.deleteTenant(recreated)
	f.createTenant("recreated", "new", "2")

	for range 2 {
		_, paths = f.runExportAll(directory, "--at", since.String())
		require.Equal(t, []string{"3-empty.jsonl", "1-kept.jsonl", "2-recreated.jsonl"}, paths)
	}
	changes, paths := f.runExportAll(t.TempDir(), "--since", since.String(), uncheckedFlag)
	require.Equal(t, []string{"3-empty.jsonl", "1-kept.jsonl", "4-recreated.jsonl"}, paths)
	require.Equal(t, since, changes.Tenants[1].Since)
	require.Equal(t, []bulk.TenantIdentity{{Name: "recreated", ID: 2}}, changes.DeletedTenants)

	for expected, arguments := range map[string][]string{
		"holds a complete export":      {directory},
		"is not empty":                 {filepath.Dir(directory)},
		"--parallel is 0":              {t.TempDir(), "--parallel", "0"},
		"above the export's timestamp": {t.TempDir(), "--at", since.String(), "--since", changes.Timestamp.String(), uncheckedFlag},
	} {
		require.Contains(t, f.requireFailure("", append([]string{"export-all"}, arguments...)...), expected)
	}
	require.Empty(t, f.listSnapshots())
}

func TestExportOfAllTenantsResumesAfterTheRetention(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, fastCleanup), t.TempDir()
	f.createTenant("first", "key", "old")
	second := f.createTenant("second", "key", "old")
	snapshot, err := f.store.CreateSnapshot(t.Context(), time.Hour)
	require.NoError(t, err)
	f.runExportAll(directory, "--at", snapshot.Timestamp.String())
	firstPath, secondPath := filepath.Join(directory, "1-first.jsonl"), filepath.Join(directory, "2-second.jsonl")
	expected, err := os.ReadFile(secondPath)
	require.NoError(t, err)
	firstStatus, err := os.Stat(firstPath)
	require.NoError(t, err)
	// This is what a killed run leaves, except that the next run cannot open the partial file.
	require.NoError(t, os.Rename(filepath.Join(directory, "export.json"), filepath.Join(directory, "incomplete.json")))
	require.NoError(t, os.Remove(secondPath))
	require.NoError(t, os.Mkdir(secondPath+".partial", 0o700))

	require.Contains(t, f.requireFailure("", "export-all", directory), "to resume it")
	require.NoFileExists(t, filepath.Join(directory, "export.json"))
	require.NoError(t, f.store.DeleteSnapshot(t.Context(), snapshot.ID))
	changedAt := f.put(second, "key", "new")
	for _, flags := range [][]string{{"--at", changedAt.String()}, {"--since", changedAt.String(), uncheckedFlag}} {
		require.Contains(t, f.requireFailure("", append([]string{"export-all", directory}, flags...)...), "holds an incomplete export")
	}
	time.Sleep(3 * fastCleanup.Retention)
	require.NoError(t, os.Remove(secondPath+".partial"))
	require.NoError(t, os.WriteFile(secondPath+".partial", []byte(makeRecords(10, 1)), 0o600))
	f.requireSuccess("", "export-all", directory)

	actual, err := os.ReadFile(secondPath)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	status, err := os.Stat(firstPath)
	require.NoError(t, err)
	require.Equal(t, firstStatus.ModTime(), status.ModTime(), "a complete file is not written again")
	require.Empty(t, f.listSnapshots())
}

func TestExportOfAllTenantsDoesNotResumeInAnotherHistory(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{}), t.TempDir()
	rollBack := f.copyDataDirectories()
	f.createTenant("acme", "key", "1")
	f.runExportAll(directory)
	require.NoError(t, os.Rename(filepath.Join(directory, "export.json"), filepath.Join(directory, "incomplete.json")))
	rollBack()
	require.Contains(t, f.requireFailure("", "export-all", directory), "rolled back")
}
