package transfer

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

func (f *fixture) createExactSnapshot() (snapshot apijson.Snapshot) {
	require.NoError(f.t, json.Unmarshal([]byte(f.requireSuccess("", "snapshot", "create", "--exact", "-o", "json")), &snapshot))
	require.True(f.t, snapshot.IsExact)
	return snapshot
}

func TestIncrementalBackupFollowsABaseBelowTheWatermark(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, fastCleanup), t.TempDir()
	tenant, recreated := f.createTenant("acme", "changed", "1", "deleted", "1", "unchanged", "1"), f.createTenant("recreated", "old", "1")
	f.runBackup(directory, "--keep-base", "1h")
	f.deleteTenant(recreated)
	f.createTenant("recreated", "new", "1")
	f.put(tenant, "changed", "2", "changed", "3", "temporary", "1")
	f.delete(tenant, "temporary")
	f.waitForWatermark(tenant, f.delete(tenant, "deleted").Add(fastCleanup.Retention))
	require.EqualValues(t, 3, f.runBackup(directory).RecordCount)

	target := startFixture(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("", "restore", directory)
	require.Equal(t, f.readCluster(), target.readCluster())
}

func TestExportBetweenExactSnapshotsResumesBelowTheWatermark(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, fastCleanup), t.TempDir()
	tenant := f.createTenant("acme", "changed", "1", "deleted", "1")
	since := f.createExactSnapshot()
	skipped := f.put(tenant, "changed", "2")
	f.put(tenant, "changed", "3")
	f.delete(tenant, "deleted")
	at := f.createExactSnapshot()
	interval := []string{"--since", since.Timestamp.String(), uncheckedFlag, "--at", at.Timestamp.String()}
	expected := f.requireSuccess("", append([]string{"export", "-t", "acme"}, interval...)...)
	f.waitForWatermark(tenant, f.put(tenant, "changed", "4", "deleted", "4"))
	_, err := tenant.Get(t.Context(), []byte("changed"), client.At(skipped))
	require.ErrorIs(t, err, client.ErrBelowWatermark)

	f.runExportAll(directory, interval...)
	path := filepath.Join(directory, "1-acme.jsonl")
	require.NoError(t, os.Rename(filepath.Join(directory, "export.json"), filepath.Join(directory, "incomplete.json")))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.Mkdir(path+".partial", 0o700))
	arguments := append([]string{"export-all", directory}, interval...)
	require.Contains(t, f.requireFailure("", arguments...), "to resume it")
	require.NoError(t, f.store.DeleteSnapshot(t.Context(), since.ID))
	require.NoError(t, f.store.DeleteSnapshot(t.Context(), at.ID))
	f.waitForWatermark(tenant, f.put(tenant, "changed", "5"))
	require.NoError(t, os.Remove(path+".partial"))
	f.requireSuccess("", arguments...)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(actual))
	require.Empty(t, f.listSnapshots())
}
