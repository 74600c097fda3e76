package transfer

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/backup"
	"github.com/driftproof/driftproof/internal/tools/bulk"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
)

func TestRollbackWritesOnlyTheDifference(t *testing.T) {
	t.Parallel()
	f, url, _ := startBackedUpFixture(t)
	tenant, other := f.createTenant("acme", "changed", "1", "deleted", "1", "kept", "1", "now-expiring", "1", "rewritten", "1"), f.createTenant("other", "key", "1")
	expiredAt, err := tenant.Put(t.Context(), []byte("expired"), []byte("1"), client.TTL(time.Second))
	require.NoError(t, err)
	f.put(tenant, "added", "2", "changed", "2", "rewritten", "1", "z-added", "2")
	f.delete(tenant, "deleted")
	_, err = tenant.Put(t.Context(), []byte("now-expiring"), []byte("1"), client.TTL(time.Hour))
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.readTenant(tenant)["expired"] == "" }, waitTimeout, pollInterval)
	before := f.readTenant(tenant)
	f.waitUntilRestorable(f.put(other, "key", "2"))

	restore, err := f.runRestore(client.RestoreOptions{URL: url, At: expiredAt, Tenant: "acme", IsInPlace: true})
	require.NoError(t, err)
	expected := map[string]string{"changed": "1", "deleted": "1", "kept": "1", "now-expiring": "1", "rewritten": "1"}
	require.Equal(t, map[string]map[string]string{"acme/1": expected, "other/2": {"key": "2"}}, f.readCluster())
	require.Equal(t, before, f.readTenant(tenant, client.At(restore.StartedAt)))
	require.Equal(t, expected, f.readTenant(tenant, client.At(restore.FinishedAt)))
	var events []string
	for event, err := range tenant.Watch(t.Context(), client.WatchQuery{Since: restore.StartedAt}) {
		require.NoError(t, err)
		if event.Type != client.EventResolved {
			events = append(events, fmt.Sprintf("%s %s %d", event.Type, event.Key, event.ExpiresAt))
		} else if event.Timestamp >= restore.FinishedAt {
			break
		}
	}
	require.ElementsMatch(t, []string{"delete added 0", "put changed 0", "put deleted 0", "put now-expiring 0", "delete z-added 0"}, events)
}

func TestRollbackSparesTheWritesOfClientsButNotExpiries(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, fastCleanup), t.TempDir()
	tenant := f.createTenant("acme", "deleted-again", "1", "expiring", "1", "overwritten", "1", "untouched", "1")
	f.runBackup(directory)
	f.put(tenant, "added", "2", "overwritten", "2", "untouched", "2")
	f.delete(tenant, "deleted-again")
	source, err := backup.OpenTenant(t.Context(), directory, 0, "acme", 0)
	require.NoError(t, err)
	_, err = tenant.Put(t.Context(), []byte("expiring"), []byte("2"), client.TTL(3*fastCleanup.Retention))
	require.NoError(t, err)
	job := bulk.Job{Cluster: f.connect(), Timeout: waitTimeout, Progress: bulk.StartProgress(progressHook{writingMarker, func() {
		f.put(tenant, "added", "client", "deleted-again", "client", "new", "client", "overwritten", "client")
		f.delete(tenant, "deleted-again")
		require.Eventually(t, func() bool { return f.readTenant(tenant)["expiring"] == "" }, waitTimeout, pollInterval)
	}}, false)}
	defer job.Progress.Stop()
	_, err = source.RollBack(t.Context(), job)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"added": "client", "expiring": "1", "new": "client", "overwritten": "client", "untouched": "1"}, f.readTenant(tenant),
		"the rollback overwrote a client's write, or lost an expired key")
	require.Empty(t, f.listSnapshots())
}

func TestRollbackFromADirectoryKeepsTheRateLimitAndIsNotHeldByIt(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant := f.createTenant("acme")
	f.requireSuccess(makeRecords(40_000, 8), "import", "--tenant", "acme", "-")
	exported := stripTimestamps(f.requireSuccess("", "export", "--tenant", "acme"))
	f.runBackup(directory)
	f.requireSuccess(makeRecords(50_000, 9), "import", "--tenant", "acme", "-")
	require.NoError(t, f.store.SetTenantLimit(t.Context(), tenant.Info().ID, 20))
	require.Eventually(t, func() bool {
		_, err := tenant.Get(t.Context(), []byte("absent"))
		return errors.Is(err, client.ErrOverloaded)
	}, waitTimeout, time.Millisecond)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, clustertest.BuildBinary(t), "restore", directory, "--tenant", "acme", "--in-place", "--endpoints", f.Endpoints()[0]).CombinedOutput()
	require.NoError(t, err, "the rollback waited for the tenant's rate limit: %s", output)
	require.Contains(t, string(output), "50000 records")
	require.Equal(t, 20.0, f.readSettings().TenantLimits[tenant.Info().ID])
	require.NoError(t, f.store.SetTenantLimit(t.Context(), tenant.Info().ID, 0))
	require.Equal(t, exported, stripTimestamps(f.requireSuccess("", "export", "--tenant", "acme")))
}

func TestRollbackNeedsABackupOfThisClusterOrOfItsSource(t *testing.T) {
	t.Parallel()
	config, directory := localcluster.Config{NodeCount: 1}, t.TempDir()
	source := startFixture(t, config)
	original := source.createTenant("acme", "key", "source")
	source.runBackup(directory)
	rollback := []string{"restore", directory, "--tenant", "acme", "--in-place"}

	unrelated := startFixture(t, config)
	tenant := unrelated.createTenant("acme", "own", "unrelated")
	require.Equal(t, original.Info().ID, tenant.Info().ID)
	require.Contains(t, unrelated.requireFailure("", rollback...), "the backup is of another cluster")
	require.Equal(t, map[string]string{"own": "unrelated"}, unrelated.readTenant(tenant))

	restored := startFixture(t, config)
	restored.requireSuccess("", "restore", directory)
	tenant, err := restored.store.Tenant(t.Context(), "acme")
	require.NoError(t, err)
	restored.put(tenant, "key", "changed")
	restored.requireSuccess("", rollback...)
	require.Equal(t, map[string]string{"key": "source"}, restored.readTenant(tenant))
}

var timestampPattern = regexp.MustCompile(`\s*,"timestamp":"\d+"`)

func stripTimestamps(exported string) string { return timestampPattern.ReplaceAllString(exported, "") }

func TestLaterRollbackEndsARunningOne(t *testing.T) {
	t.Parallel()
	f, directory := startFixture(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	tenant := f.createTenant("acme", "key", "1")
	f.runBackup(directory)
	f.put(tenant, "key", "2", "added", "2")
	f.runBackup(directory)
	f.put(tenant, "added", "3")
	source, err := backup.OpenTenant(t.Context(), directory, 2, "acme", 0)
	require.NoError(t, err)
	job := bulk.Job{Cluster: f.connect(), Timeout: waitTimeout, Progress: bulk.StartProgress(progressHook{writingMarker, func() {
		f.requireSuccess("", "restore", directory, "--tenant", "acme", "--in-place", "--number", "1")
	}}, false)}
	defer job.Progress.Stop()
	_, err = source.RollBack(t.Context(), job)
	require.ErrorContains(t, err, "by a later one")
	require.Equal(t, map[string]string{"key": "1"}, f.readTenant(tenant))
}
