package transfer

import (
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func TestExportSinceDetectsARollback(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{}), t.TempDir()
	tenant, deleted := f.createTenant("acme", "key", "first"), f.createTenant("deleted", "key", "first")
	rollBack := f.copyDataDirectories()
	since := f.put(tenant, "key", "second").String()
	_, diagnostics, err := f.runCommand("", "export", "-t", "acme", "--at", since)
	require.NoError(t, err)
	match := regexp.MustCompile(`with checksum (\w+)`).FindStringSubmatch(diagnostics)
	require.NotNil(t, match, diagnostics)
	manifest, paths := f.runExportAll(directory, "--at", since)
	require.NoError(t, os.Remove(filepath.Join(directory, paths[0])))
	repaired, _ := f.runExportAll(directory, "--at", since)
	require.Equal(t, manifest.Checksum, repaired.Checksum, "a kept file counts like a written one")

	exportArguments := []string{"export", "-t", "acme", "--since", since, "--since-checksum", match[1]}
	f.put(tenant, "later", "third")
	f.deleteTenant(deleted)
	require.Contains(t, f.requireSuccess("", exportArguments...), "third")
	f.runExportAll(t.TempDir(), "--since", since, "--since-checksum", manifest.Checksum.String())

	rollBack()
	f.requireSuccess("", "put", "-t", "acme", "later", "fourth")
	require.Contains(t, f.requireFailure("", "export", "-t", "acme", "--since", since), "needs --since-checksum")
	require.Contains(t, f.requireFailure("", "export-all", t.TempDir(), "--since", since), "needs --since-checksum")
	changes, diagnostics, err := f.runCommand("", exportArguments...)
	require.Error(t, err)
	require.Contains(t, diagnostics, "start again with a full export")
	require.Contains(t, f.requireFailure(changes, "import", "-t", "acme", "-"), "truncated")
	require.Contains(t, f.requireFailure("", "export-all", t.TempDir(), "--since", since, "--since-checksum", manifest.Checksum.String()),
		"start again with a full export")
}

func TestResumedExportOfAllTenantsDetectsARollback(t *testing.T) {
	t.Parallel()
	f, complete, incomplete := startFixture(t, localcluster.Config{}), t.TempDir(), t.TempDir()
	tenant := f.createTenant("acme", "key", "old")
	f.createTenant("second", "key", "old")
	rollBack := f.copyDataDirectories()
	at := f.put(tenant, "key", "new")
	manifest, paths := f.runExportAll(complete, "--at", at.String())
	require.NoError(t, os.Remove(filepath.Join(complete, paths[1])))
	// Without a cluster ID the catalog's checksum is not compared. That equals a copy made after the catalog's last transaction.
	manifest.ClusterID = ""
	writeManifest := func(path string, manifest any) {
		encoded, err := json.Marshal(manifest)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
	}
	writeManifest(filepath.Join(complete, "export.json"), manifest)
	started, blocked := bulk.Manifest{FormatVersion: bulk.FormatVersion, Timestamp: at}, filepath.Join(incomplete, paths[1]+".partial")
	writeManifest(filepath.Join(incomplete, "incomplete.json"), started)
	require.NoError(t, os.Mkdir(blocked, 0o700))
	require.Contains(t, f.requireFailure("", "export-all", incomplete), "to resume it")
	require.FileExists(t, filepath.Join(incomplete, paths[0]))
	require.NoError(t, os.Remove(blocked))
	writeManifest(filepath.Join(incomplete, "incomplete.json"), started)

	rollBack()
	for _, directory := range []string{incomplete, complete} {
		require.Contains(t, f.requireFailure("", "export-all", directory, "--at", at.String()), "rolled back since an earlier run")
	}
	require.NoFileExists(t, filepath.Join(incomplete, "export.json"))
	require.NoFileExists(t, filepath.Join(complete, paths[1]), "the manifest lists a file of another history")
	require.FileExists(t, filepath.Join(complete, "export.json"))
	require.Empty(t, f.listSnapshots())
}
