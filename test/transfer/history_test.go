package transfer

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/wire"
)

// restartAll calls change for each node while all are stopped.
func (f *fixture) restartAll(change func(*localcluster.Node) error) {
	require.NoError(f.t, f.WaitUntilServing(f.t.Context()))
	for _, node := range f.Nodes {
		node.Kill()
	}
	for _, node := range f.Nodes {
		require.NoError(f.t, change(node))
	}
	for _, node := range f.Nodes {
		require.NoError(f.t, node.Restart())
	}
	require.NoError(f.t, f.WaitUntilServing(f.t.Context()))
	f.store = f.connect()
}

// copyDataDirectories returns a function that rolls all nodes back to their present state.
func (f *fixture) copyDataDirectories() (rollBack func()) {
	directory := f.t.TempDir()
	f.restartAll(func(node *localcluster.Node) error { return node.CopyData(filepath.Join(directory, node.Name)) })
	return func() {
		f.restartAll(func(node *localcluster.Node) error { return node.RestoreData(filepath.Join(directory, node.Name)) })
	}
}

// editManifest calls edit for each backup in the manifest, and corrects the manifest's checksum.
func editManifest(t *testing.T, directory string, edit func(backup map[string]any)) {
	path := filepath.Join(directory, "manifest.json")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	var manifest struct{ Backups []map[string]any }
	require.NoError(t, json.Unmarshal(content, &manifest))
	for _, backup := range manifest.Backups {
		edit(backup)
	}
	backups, err := json.Marshal(manifest.Backups)
	require.NoError(t, err)
	require.NoError(t,
		os.WriteFile(path, fmt.Appendf(nil, `{"format_version":1,"sha256":"%x","backups":%s}`, sha256.Sum256(backups), backups), 0o600))
}

// restoreIntoNewCluster returns what readCluster finds after a restore.
func restoreIntoNewCluster(t *testing.T, directory string) map[string]map[string]string {
	target := startFixture(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("", "restore", directory)
	return target.readCluster()
}

func TestBackupRefusesBaseWithTenantThatNeverExisted(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{}), t.TempDir()
	rollBack := f.copyDataDirectories()
	f.createTenant("first", "secret", "1")
	first := f.runBackup(directory, "--keep-base", "1h")
	rollBack()
	require.Contains(t, f.requireFailure("", "backup", directory), "is not from this cluster's history")
	second := f.createTenant("second", "own", "2")
	snapshot, err := second.CreateSnapshot(t.Context(), time.Hour)
	require.NoError(t, err)
	require.Greater(t, snapshot.ID, first.BaseSnapshotID)

	require.Contains(t, f.requireFailure("", "backup", directory), "is not from this cluster's history")
	f.runBackup(directory, "--full")
	require.Len(t, f.listSnapshots(), 1, "the release of the undone base leaves other snapshots")
	f.put(second, "own", "3")
	require.NotZero(t, f.runBackup(directory).Since)
	require.Equal(t, map[string]map[string]string{fmt.Sprint("second/", second.Info().ID): {"own": "3"}}, restoreIntoNewCluster(t, directory))
}

func TestBackupRefusesBaseWithOtherKeys(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*fixture, *client.Tenant){
		"insert":    func(f *fixture, tenant *client.Tenant) { f.put(tenant, "lost", "2") },
		"overwrite": func(f *fixture, tenant *client.Tenant) { f.put(tenant, "key", "2") },
		"delete":    func(f *fixture, tenant *client.Tenant) { f.delete(tenant, "key") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, directory := startFixture(t, localcluster.Config{}), t.TempDir()
			info := f.createTenant("acme", "key", "1").Info()
			rollBack := f.copyDataDirectories()
			change(f, f.store.OpenTenant(info))
			base := f.runBackup(directory)
			rollBack()
			require.Contains(t, f.requireFailure("", "backup", directory), "the catalog differs")

			// A copy from after the last catalog transaction below the backup has an equal catalog.
			catalog, err := f.store.GetCatalogInfo(t.Context(), client.At(base.Timestamp))
			require.NoError(t, err)
			editManifest(t, directory, func(backup map[string]any) { backup["catalog_checksum"] = fmt.Sprint(catalog.Checksum) })
			require.Contains(t, f.requireFailure("", "backup", directory), "tenant acme differs")
			require.NoDirExists(t, filepath.Join(directory, "000002"))
		})
	}
}

func TestBackupContinuesBaseFromBeforeTheCopy(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{}), t.TempDir()
	info := f.createTenant("acme").Info()
	// So many unchanged keys give empty pages.
	f.requireSuccess(makeRecords(45_000, 1), "import", "-t", "acme", "-")
	base := f.runBackup(directory)
	rollBack := f.copyDataDirectories()
	f.put(f.store.OpenTenant(info), "lost", "1")
	rollBack()
	f.put(f.store.OpenTenant(info), "kept", "1")
	next := f.runBackup(directory)
	require.Equal(t, base.Timestamp, next.Since)
	require.EqualValues(t, 1, next.RecordCount)
	require.Equal(t, f.readCluster(), restoreIntoNewCluster(t, directory))
}

func TestBackupOntoBaseWithoutChecksumsIsFull(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("acme", "key", "1")
	f.runBackup(directory, "--keep-base", "1h")
	editManifest(t, directory, func(backup map[string]any) { delete(backup, "checksum_version") })
	full := f.runBackup(directory)
	require.Zero(t, full.Since)
	require.Empty(t, f.listSnapshots())
	require.Equal(t, full.Timestamp, f.runBackup(directory).Since)
}

// Commit 11d02b0 wrote the directory. Tenant ID 1 is "first" in backup 1 and, after a rollback, "second" in backup 2.
func TestRestoreOfDivergedChainKeepsTenantsApart(t *testing.T) {
	t.Parallel()
	f := startFixture(t, localcluster.Config{NodeCount: 1})
	_, diagnostics, err := f.runCommand("", "restore", "testdata/diverged-backup")
	require.NoError(t, err, diagnostics)
	require.Equal(t, map[string]map[string]string{"second/1": {"own": "2"}}, f.readCluster())
	require.Contains(t, diagnostics, "rolled back")
}

func TestBackupOmitsTenantWhoseDeletionHasBegun(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("kept", "key", "1")
	info := f.createTenant("deleting", "key", "1").Info()
	f.runBackup(directory)
	// Without a deletion record the controller does not complete the marked deletion.
	marked, err := (&wire.Tenant{Id: uint64(info.ID), Name: info.Name, CreatedAt: uint64(info.CreatedAt), Deleting: true}).MarshalVT()
	require.NoError(t, err)
	request := localcluster.MakeRequest(wire.Operation_OPERATION_TRANSACTION, keyspace.MakeKey(keyspace.CatalogTenant, []byte("name/deleting")))
	request.Steps = []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_PUT, Key: request.Key, Value: marked}}
	operator := f.NewOperator()
	defer operator.Close()
	require.NoError(t, operator.Do(t.Context(), request).Err())

	f.runBackup(directory)
	require.Equal(t, map[string]map[string]string{"kept/1": {"key": "1"}}, restoreIntoNewCluster(t, directory))
}
