package transfer

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/backup/archive"
	"github.com/driftproof/driftproof/internal/backup/objectstore"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/server/apijson"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// makeBucketFlags returns the flags of a node that encrypts its objects in bucket.
func makeBucketFlags(t testing.TB, bucket *localcluster.ObjectStore) []string {
	path, keyPath := filepath.Join(t.TempDir(), "object-store.json"), filepath.Join(t.TempDir(), "backup.key")
	require.NoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("5a", 32)), 0o600))
	require.NoError(t, bucket.WriteConfig(path, keyPath))
	return []string{"--object-store-file", path}
}

// startBackedUpFixture returns one node that backs up to url, and a configuration for other clusters that can read it.
func startBackedUpFixture(t *testing.T) (f *fixture, url string, config localcluster.Config) {
	directory := t.TempDir()
	path := writeInput(t, fmt.Sprintf(`{"directory": %q}`, directory))
	config = localcluster.Config{NodeCount: 1, ExtraFlags: []string{"--object-store-file", path}}
	f, url = startFixture(t, config), "file://"+filepath.Join(directory, "fleet")
	f.startContinuousBackup(url)
	return f, url, config
}

func (f *fixture) startContinuousBackup(url string) {
	_, err := f.store.StartBackup(f.t.Context(), client.BackupConfig{URL: url, FlushInterval: 200 * time.Millisecond})
	require.NoError(f.t, err)
	f.waitUntilRestorable(1)
}

func (f *fixture) waitUntilRestorable(timestamp client.Timestamp) {
	require.Eventually(f.t, func() bool {
		status, err := f.store.GetBackupStatus(f.t.Context())
		return err == nil && status.RestorableUntil >= timestamp
	}, 2*waitTimeout, pollInterval)
}

func (f *fixture) readSettings() client.Settings {
	settings, err := f.store.GetSettings(f.t.Context())
	require.NoError(f.t, err)
	return settings
}

func TestRestoreFromAURLHasTheTenantsAndSettingsOfItsTimestamp(t *testing.T) {
	t.Parallel()
	f, url, config := startBackedUpFixture(t)
	first := f.createTenant("acme", "key", "first")
	grouped, err := f.store.CreateGroupedTenant(t.Context(), "grouped", "/", 1)
	require.NoError(t, err)
	require.NoError(t, f.store.SetTenantLimit(t.Context(), first.Info().ID, 5000))
	require.NoError(t, f.store.SetRetention(t.Context(), 48*time.Hour))
	at := f.put(grouped, "group/key", strings.Repeat("v", client.MaxValueBytes))
	settings := f.readSettings()
	f.deleteTenant(first)
	second := f.createTenant("acme", "key", "second")
	require.NoError(t, f.store.SetLimits(t.Context(), second.Info().ID, client.LimitChange{OperationsPerSecond: new(7000.0), StoredBytes: new(uint64(1 << 30))}))
	require.NoError(t, f.store.SetRetention(t.Context(), 24*time.Hour))
	f.waitUntilRestorable(f.put(second, "last", "value"))

	target := startFixture(t, config)
	require.Contains(t, target.requireSuccess("", "restore", url, "--verify-only"), "Verified timestamp")
	for arguments, expected := range map[string]string{
		url + " --at 2020-01-01T00:00:00Z":             "not restorable",
		url + " --number 1":                            "use --at",
		url + " --tenant missing":                      `no tenant "missing"`,
		url + " --tenant acme --tenant-id 999":         "not 999",
		url + " --tenant acme --in-place":              "restore it without --in-place",
		url + " --tenant acme --in-place --as other":   "takes no --as",
		url + " --in-place":                            "--tenant is required",
		url + "-other":                                 "no continuous backup",
		url + "/../..":                                 "invalid_argument",
		"file://" + t.TempDir():                        "directory",
		"s3://bucket/fleet":                            "endpoint",
		strings.TrimPrefix(url, "file://") + " --at 5": "with a directory, use --number",
		"wait 999": "has ID 999",
		"cancel 1": "has already succeeded",
	} {
		require.Contains(t, target.requireFailure("", append([]string{"restore"}, strings.Fields(arguments)...)...), expected, arguments)
	}
	target.requireSuccess("", "restore", url, "--at", at.String())
	require.Equal(t, f.readCluster(client.At(at)), target.readCluster())
	require.Equal(t, settings, target.readSettings())
	require.Contains(t, target.requireFailure("", "restore", url, "--at", at.String()), "not empty")

	require.Contains(t, target.requireFailure("", "restore", url, "--tenant", "acme"), "--as")
	require.Contains(t, target.requireFailure("", "restore", url, "--tenant", "acme", "--in-place"), "another tenant")
	var restore apijson.Restore
	require.NoError(t, json.Unmarshal([]byte(target.requireSuccess("", "restore", url, "--tenant", "acme", "--as", "newest", "-o", "json")), &restore))
	require.Equal(t, f.readTenant(second), target.readCluster()[fmt.Sprint("newest/", restore.TenantID)])
	require.EqualValues(t, 2, restore.RecordCount)
	require.Equal(t, 7000.0, target.readSettings().TenantLimits[restore.TenantID])
	require.EqualValues(t, 1<<30, target.readSettings().TenantQuotas[restore.TenantID].StoredBytes)
	require.Contains(t, target.requireSuccess("", "restore", "list"), "succeeded")
}

func TestDamagedOrMissingObjectPublishesNothing(t *testing.T) {
	t.Parallel()
	f, url, config := startBackedUpFixture(t)
	tenant := f.createTenant("acme", "a", "1")
	f.waitUntilRestorable(f.put(tenant, "b", "1"))
	at := f.put(tenant, "a", "2")
	f.waitUntilRestorable(at)
	f.put(tenant, "a", "3")
	_, err := f.store.StopBackup(t.Context())
	require.NoError(t, err)
	target, expected := startFixture(t, config), f.readCluster()
	failureCount := 0
	for _, path := range listNeededObjects(t, strings.TrimPrefix(url, "file://"), at) {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		flipped := slices.Clone(original)
		for index := range flipped {
			flipped[index] ^= 1
		}
		for _, damage := range []func() error{func() error { return os.WriteFile(path, flipped, 0o600) }, func() error { return os.Remove(path) }} {
			require.NoError(t, damage())
			options := []client.RestoreOptions{{}, {Tenant: "acme", NewName: "copy"}, {Tenant: "acme", IsInPlace: true}}[failureCount%3]
			options.URL, options.At = url, at
			_, err := []*fixture{target, f, f}[failureCount%3].runRestore(options)
			require.ErrorContains(t, err, "Nothing was written", "%s with %+v", path, options)
			failureCount++
		}
		require.NoError(t, os.WriteFile(path, original, 0o600))
	}
	require.GreaterOrEqual(t, failureCount, 6)
	require.Empty(t, target.readCluster())
	require.Equal(t, expected, f.readCluster())
	_, err = target.runRestore(client.RestoreOptions{URL: url, At: at})
	require.NoError(t, err)
	require.Equal(t, f.readCluster(client.At(at)), target.readCluster())
}

// listNeededObjects returns the paths of the data objects that a restore at timestamp at reads.
func listNeededObjects(t *testing.T, directory string, at client.Timestamp) (paths []string) {
	source := &archive.Archive{Store: objectstore.Directory{Root: directory}}
	plan, err := source.PlanRestore(t.Context(), task.System{}, at)
	require.NoError(t, err)
	for _, section := range slices.Concat(plan.Full, plan.Changes) {
		paths = append(paths, filepath.Join(directory, section.ObjectName))
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}

func TestDeletedTenantIsRestoredAtItsLastTimestamp(t *testing.T) {
	t.Parallel()
	f, url, config := startBackedUpFixture(t)
	first := f.createTenant("acme", "key", "first").Info()
	deletedAt, err := f.store.DeleteTenant(t.Context(), first.Name, first.ID)
	require.NoError(t, err)
	second := f.createTenant("acme", "key", "second")
	f.deleteTenant(second)
	f.waitUntilRestorable(f.put(f.createTenant("other"), "key", "other"))
	for name, options := range map[string]client.RestoreOptions{"first-by-timestamp": {At: deletedAt - 1}, "first-by-id": {TenantID: first.ID}, "second": {}} {
		options.URL, options.Tenant, options.NewName = url, "acme", name
		restore, err := f.runRestore(options)
		require.NoError(t, err, name)
		value, _, _ := strings.Cut(name, "-")
		require.Equal(t, map[string]string{"key": value}, f.readCluster()[fmt.Sprint(name, "/", restore.TenantID)])
		require.Equal(t, value == "first", restore.At == deletedAt-1, name)
	}
	target := startFixture(t, config)
	target.requireSuccess("", "restore", url, "--at", (deletedAt - 1).String())
	require.Equal(t, map[string]map[string]string{"acme/1": {"key": "first"}}, target.readCluster())
}

func TestVerificationOfADirectoryCoversItsEarlierFullBackups(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	f.createTenant("acme", "key", "value")
	f.requireSuccess("", "backup", directory)
	f.requireSuccess("", "backup", directory, "--full")
	f.requireSuccess("", "restore", directory, "--verify-only")
	require.NoError(t, os.RemoveAll(filepath.Join(directory, "000001")))
	require.Contains(t, f.requireFailure("", "restore", directory, "--verify-only"), "000001")
	f.requireSuccess("", "restore", directory, "--verify-only", "--number", "2")
}
