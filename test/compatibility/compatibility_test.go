package compatibility

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

// latest is above every timestamp in a fixture.
const latest client.Timestamp = math.MaxUint64

func TestCurrentFormatsHaveFixture(t *testing.T) {
	current, isCovered := readFormats(t, clustertest.BuildBinary(t)), false
	forEachFixture(t, func(_ *testing.T, _ string, expected *expectation) {
		isCovered = isCovered || assert.JSONEq(new(assert.CollectT), string(current), string(expected.Formats))
	})
	require.True(t, isCovered, "no fixture has the formats %s; add one with -generate", current)
}

func TestDataDirectoriesStayReadable(t *testing.T) {
	t.Parallel()
	forEachFixture(t, func(t *testing.T, directory string, expected *expectation) {
		cluster, store := startFixture(t, directory, 0)
		checkFixture(t, cluster, store, expected)
	})
}

// checkStoredData requires everything in expected.
func checkStoredData(t *testing.T, cluster *localcluster.Cluster, store *client.Client, expected *expectation) {
	checkCatalog(t, store, expected)
	for _, record := range expected.Tenants {
		checkPastReads(t, store, record, expected.Snapshots[0].Timestamp)
		if record.DeletedAt != 0 {
			_, err := store.OpenTenant(record.getInfo()).Get(t.Context(), record.Writes[0].Key)
			require.ErrorIs(t, err, client.ErrTenantNotFound)
			continue
		}
		checkCurrentReads(t, store.OpenTenant(record.getInfo()), record)
		checkToken(t, cluster, record)
	}
	_, err := store.OpenTenant(expected.Tenants[0].getInfo()).Get(t.Context(), []byte("key"), client.At(expected.CollectedAt))
	require.ErrorIs(t, err, client.ErrBelowWatermark)
	checkReplicas(t, store)
}

// checkFixture is checkStoredData, and requires that writes, cleanup and a restart work on that data.
func checkFixture(t *testing.T, cluster *localcluster.Cluster, store *client.Client, expected *expectation) {
	checkStoredData(t, cluster, store, expected)
	checkNewWrites(t, store, expected)
	checkCleanup(t, cluster, store, expected)
	harness.RestartNodes(t, cluster, cluster.Nodes...)
	for _, record := range listTenantsAt(expected, latest) {
		requireItems(t, record.listVisible(latest), scanTenant(t, store.OpenTenant(record.getInfo())), "tenant %s after a restart", record.Name)
	}
	checkReplicas(t, store)
}

func TestBackupsStayRestorable(t *testing.T) {
	t.Parallel()
	forEachFixture(t, func(t *testing.T, directory string, expected *expectation) {
		for index, at := range expected.BackupTimestamps {
			number := strconv.Itoa(index + 1)
			t.Run(number, func(t *testing.T) {
				cluster, store := startCluster(t, localcluster.Config{})
				require.Equal(t, at,
					runOnBackup(t, clustertest.BuildBinary(t), cluster, "restore", filepath.Join(directory, backupName), "--number", number))
				checkRestoredTenants(t, store, listTenantsAt(expected, at), at)
				if index == len(expected.BackupTimestamps)-1 {
					checkSettings(t, store, expected)
				}
			})
		}
	})
}

func TestExportsStayImportable(t *testing.T) {
	t.Parallel()
	cluster, store := startCluster(t, localcluster.Config{NodeCount: 1})
	importCount := 0
	forEachFixture(t, func(t *testing.T, directory string, expected *expectation) {
		if len(expected.Exports) == 0 {
			t.Skip("the archive has no export")
		}
		tenant, err := store.CreateTenant(t.Context(), fmt.Sprint("copy-", importCount))
		require.NoError(t, err)
		for _, export := range expected.Exports {
			importCount++
			path := filepath.Join(directory, export.FileName)
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			isUnmarked := !strings.Contains(string(content), "\t") // Export format 1 has no markers.
			_, err = runCommand(t, clustertest.BuildBinary(t),
				addConnectionFlags(cluster, "import", "--tenant", tenant.Info().Name, fmt.Sprint("--allow-unmarked=", isUnmarked), path)...)
			require.NoError(t, err)
			checkCopiedTenant(t, tenant, expected.Tenants[0], export.Timestamp)
		}
	})
	require.Positive(t, importCount)
}

// listTenantsAt returns the tenants that exist at timestamp at, in name order.
func listTenantsAt(expected *expectation, at client.Timestamp) []*tenantRecord {
	records := slices.DeleteFunc(slices.Clone(expected.Tenants), func(record *tenantRecord) bool { return !record.existsAt(at) })
	slices.SortFunc(records, func(a, b *tenantRecord) int { return strings.Compare(a.Name, b.Name) })
	return records
}

func scanTenant(t *testing.T, tenant *client.Tenant, options ...client.ReadOption) (items []client.Item) {
	for item, err := range tenant.Scan(t.Context(), client.ScanQuery{}, options...) {
		require.NoError(t, err)
		items = append(items, item)
	}
	return items
}

// requireItems compares abbreviations with a hash of the whole key and value, so that a failure is readable.
func requireItems(t *testing.T, expected, actual []client.Item, message ...any) {
	t.Helper()
	abbreviate := func(data []byte) string { return fmt.Sprintf("%.24q (%016x)", data, xxhash.Sum64(data)) }
	formatItems := func(items []client.Item) (lines []string) {
		for _, item := range items {
			lines = append(lines,
				fmt.Sprintf("%s = %s at %d, deleted: %t", abbreviate(item.Key), abbreviate(item.Value), item.Timestamp, item.IsDeleted))
		}
		return lines
	}
	require.Equal(t, formatItems(expected), formatItems(actual), message...)
}

func checkCatalog(t *testing.T, store *client.Client, expected *expectation) {
	var infos []client.TenantInfo
	for _, record := range listTenantsAt(expected, latest) {
		infos = append(infos, record.getInfo())
	}
	listed, err := store.ListTenants(t.Context())
	require.NoError(t, err)
	require.Equal(t, infos, listed)

	snapshots, err := store.ListSnapshots(t.Context())
	require.NoError(t, err)
	require.Len(t, snapshots, len(expected.Snapshots))
	for index, snapshot := range snapshots {
		require.Equal(t, expected.Snapshots[index], snapshotRecord(snapshot))
	}
	checkSettings(t, store, expected)
}

func checkSettings(t *testing.T, store *client.Client, expected *expectation) {
	settings, err := store.GetSettings(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected.Retention, settings.Retention)
	for _, record := range expected.Tenants {
		require.Equal(t, record.RateLimit, settings.TenantLimits[record.ID], "rate limit of tenant %s", record.Name)
	}
}

// checkPastReads finds the tenant by name and scans it, at the timestamp of each write from oldest on.
func checkPastReads(t *testing.T, store *client.Client, record *tenantRecord, oldest client.Timestamp) {
	for _, write := range record.Writes {
		at := max(write.Timestamp, oldest)
		tenant, err := store.TenantAt(t.Context(), record.Name, at)
		require.NoError(t, err)
		require.Equal(t, record.ID, tenant.Info().ID)
		requireItems(t, record.listVisible(at), scanTenant(t, tenant, client.At(at)), "tenant %s at %d", record.Name, at)
	}
}

func checkCurrentReads(t *testing.T, tenant *client.Tenant, record *tenantRecord) {
	for _, write := range record.Writes {
		if write.IdempotencyKey != "" {
			require.Equal(t, write.Timestamp, sendWrite(t, tenant, write), "repeat of idempotency key %q", write.IdempotencyKey)
			_, err := tenant.Put(t.Context(), write.Key, []byte("another value"), client.IdempotencyKey(write.IdempotencyKey))
			require.ErrorIs(t, err, client.ErrInvalidArgument, "reuse of idempotency key %q", write.IdempotencyKey)
		}
		versions := record.listVersions(write.Key)
		page, err := tenant.History(t.Context(), client.HistoryQuery{Key: write.Key})
		require.NoError(t, err)
		requireItems(t, versions, page.Items, "history in tenant %s", record.Name)

		if result, err := tenant.Get(t.Context(), write.Key); versions[0].IsDeleted {
			require.ErrorIs(t, err, client.ErrKeyNotFound)
		} else {
			require.NoError(t, err)
			requireItems(t, versions[:1],
				[]client.Item{{Key: write.Key, Value: result.Value, Timestamp: result.Version}}, "get in tenant %s", record.Name)
		}
	}
	requireItems(t, record.listVisible(latest), scanTenant(t, tenant), "tenant %s", record.Name)
	for key, shardID := range record.ShardIDs {
		location, err := tenant.Locate(t.Context(), []byte(key))
		require.NoError(t, err)
		require.Equal(t, shardID, location.ShardID, "shard of key %q", key)
	}
}

func checkToken(t *testing.T, cluster *localcluster.Cluster, record *tenantRecord) {
	if record.Token == "" {
		return
	}
	tenant := connectClient(t, cluster, client.WithToken(record.Token)).OpenTenant(record.getInfo())
	requireItems(t, record.listVisible(latest), scanTenant(t, tenant), "tenant %s with its token", record.Name)
	_, err := tenant.Put(t.Context(), []byte("key"), nil)
	require.ErrorIs(t, err, client.ErrPermissionDenied)
	if record.RevokedToken != "" {
		_, err := client.Connect(t.Context(), cluster.Endpoints(), client.WithCAFile(cluster.Security.CAFile), client.WithToken(record.RevokedToken))
		require.ErrorIs(t, err, client.ErrUnauthenticated)
	}
}

func checkReplicas(t *testing.T, store *client.Client) {
	checks, err := store.CheckReplicas(t.Context(), harness.WaitTimeout)
	require.NoError(t, err)
	require.NotEmpty(t, checks)
	for _, check := range checks {
		require.True(t, check.IsComplete() && !check.HasMismatch(), "%+v", check)
	}
}

// checkNewWrites replaces the newest value of each tenant, and adds those writes to expected.
func checkNewWrites(t *testing.T, store *client.Client, expected *expectation) {
	for _, record := range listTenantsAt(expected, latest) {
		if len(record.Writes) == 0 {
			continue
		}
		previous := record.Writes[len(record.Writes)-1]
		timestamp, err := store.OpenTenant(record.getInfo()).Put(t.Context(), previous.Key, []byte("new"), client.IfMatch(previous.Timestamp))
		require.NoError(t, err)
		require.Greater(t, timestamp, previous.Timestamp)
		record.Writes = append(record.Writes, writeRecord{Key: previous.Key, Value: []byte("new"), Timestamp: timestamp})
	}
	created, err := store.CreateTenant(t.Context(), "new")
	require.NoError(t, err)
	require.Greater(t, created.Info().ID, expected.Tenants[len(expected.Tenants)-1].ID)
}

// checkCleanup releases the snapshots in turn. Each must hold its data until then, and cleanup must then find all old garbage.
func checkCleanup(t *testing.T, cluster *localcluster.Cluster, store *client.Client, expected *expectation) {
	require.NoError(t, store.SetRetention(t.Context(), time.Second))
	for _, snapshot := range expected.Snapshots {
		record := expected.Tenants[max(slices.IndexFunc(expected.Tenants, func(record *tenantRecord) bool {
			return record.ID == snapshot.TenantID
		}), 0)]
		tenant := store.OpenTenant(record.getInfo())
		harness.WaitUntil(t, fmt.Sprintf("the watermark reaches snapshot %d", snapshot.ID), func() bool {
			watermark, err := tenant.Watermark(t.Context())
			return err == nil && watermark.Watermark >= snapshot.Timestamp
		})
		requireItems(t, record.listVisible(snapshot.Timestamp), scanTenant(t, tenant, client.At(snapshot.Timestamp)), "snapshot %d", snapshot.ID)
		require.NoError(t, store.DeleteSnapshot(t.Context(), snapshot.ID))
	}
	for _, record := range listTenantsAt(expected, latest) {
		for _, write := range record.Writes {
			versionCount := 1
			if record.listVersions(write.Key)[0].IsDeleted {
				versionCount = 0
			}
			waitForCollection(t, store.OpenTenant(record.getInfo()), write.Key, versionCount)
		}
	}
	for _, node := range cluster.Nodes {
		harness.WaitUntil(t, node.Name+" sweeps the old tombstones", func() bool {
			return harness.SumMetric(t, harness.VersionsRemovedMetric, node) >= float64(expected.TombstoneCount)
		})
	}
}

func checkRestoredTenants(t *testing.T, store *client.Client, records []*tenantRecord, at client.Timestamp) {
	listed, err := store.ListTenants(t.Context())
	require.NoError(t, err)
	require.Len(t, listed, len(records))
	for index, record := range records {
		require.Equal(t, record.Name, listed[index].Name)
		require.Equal(t, record.ID, listed[index].ID)
		checkCopiedTenant(t, store.OpenTenant(listed[index]), record, at)
	}
}

// checkCopiedTenant requires the keys and values that record had at timestamp at, with later timestamps.
func checkCopiedTenant(t *testing.T, tenant *client.Tenant, record *tenantRecord, at client.Timestamp) {
	items, restored := record.listVisible(at), scanTenant(t, tenant)
	require.Len(t, restored, len(items), "tenant %s", record.Name)
	for index, item := range restored {
		require.Greater(t, item.Timestamp, at)
		items[index].Timestamp = item.Timestamp
	}
	requireItems(t, items, restored, "tenant %s", record.Name)
}
