// Package compatibility opens the data directories, backups and exports that earlier builds wrote, and upgrades from those builds.
//
// Each archive in testdata holds the data directories of a secured cluster that was killed, a backup directory,
// exports and expected.json. The archive of a released version never changes. After a change of format, add one:
//
//	go test ./test/compatibility -run TestGenerateFixture -generate NAME
package compatibility

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const (
	expectationName, backupName = "expected.json", "backup"
	// A node dials the addresses in its data, so every fixture uses these ports. They are below those of clustertest.ReservePorts.
	basePort, lockPort = 2010, 2009
	lockTimeout        = 5 * time.Minute
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// expectation is what the generator sent and was acknowledged. Its JSON form is in the archives, so it can only gain fields.
type expectation struct {
	// Formats is data_formats of `driftproof version -o json`.
	Formats   json.RawMessage `json:"formats"`
	Retention time.Duration   `json:"retention_ns"`
	// Tenants is in the order of creation, and includes the deleted ones.
	Tenants []*tenantRecord `json:"tenants"`
	// CollectedAt is below the watermark. Snapshots are above it, and oldest first; the first holds the whole cluster.
	CollectedAt client.Timestamp `json:"collected_at"`
	Snapshots   []snapshotRecord `json:"snapshots"`
	// TombstoneCount counts deletes of absent keys, which Tenants omits. It exceeds the catalog's garbage in one test.
	TombstoneCount int `json:"tombstone_count"`
	// BackupTimestamps has backup number 1 first.
	BackupTimestamps []client.Timestamp `json:"backup_timestamps"`
	// Exports is in timestamp order. Each but the first has the changes since the previous one, in the first of Tenants.
	Exports []exportRecord `json:"exports"`
}

type exportRecord struct {
	FileName  string           `json:"file_name"`
	Timestamp client.Timestamp `json:"timestamp"`
}

type tenantRecord struct {
	Name      string           `json:"name"`
	ID        client.TenantID  `json:"id"`
	CreatedAt client.Timestamp `json:"created_at"`
	DeletedAt client.Timestamp `json:"deleted_at,omitempty"`
	RateLimit float64          `json:"rate_limit,omitempty"`
	// HasRecentPredecessor is set from cluster version 4 on.
	HasRecentPredecessor bool `json:"has_recent_predecessor,omitempty"`
	// Token is a read-only token that only this fixture's cluster accepts.
	Token        string `json:"token,omitempty"`
	RevokedToken string `json:"revoked_token,omitempty"`
	// Writes is in timestamp order, without the versions that were collected.
	Writes []writeRecord `json:"writes"`
	// ShardIDs maps some keys to their shards.
	ShardIDs map[string]uint64 `json:"shard_ids,omitempty"`
}

type writeRecord struct {
	Key            []byte           `json:"key"`
	Value          []byte           `json:"value,omitempty"`
	IsDeleted      bool             `json:"deleted,omitempty"`
	Timestamp      client.Timestamp `json:"timestamp"`
	IdempotencyKey string           `json:"idempotency_key,omitempty"`
}

type snapshotRecord struct {
	ID        uint64           `json:"id"`
	TenantID  client.TenantID  `json:"tenant_id"`
	Timestamp client.Timestamp `json:"timestamp"`
	ExpiresAt client.Timestamp `json:"expires_at"`
	IsExact   bool             `json:"exact,omitempty"`
}

func (r *tenantRecord) getInfo() client.TenantInfo {
	return client.TenantInfo{ID: r.ID, Name: r.Name, CreatedAt: r.CreatedAt, HasRecentPredecessor: r.HasRecentPredecessor}
}

func (r *tenantRecord) existsAt(at client.Timestamp) bool {
	return r.CreatedAt <= at && (r.DeletedAt == 0 || at < r.DeletedAt)
}

// listVisible returns what a scan at timestamp at must show.
func (r *tenantRecord) listVisible(at client.Timestamp) (items []client.Item) {
	for _, write := range r.Writes {
		if write.Timestamp > at {
			break
		}
		items = slices.DeleteFunc(items, func(item client.Item) bool { return bytes.Equal(item.Key, write.Key) })
		if !write.IsDeleted {
			items = append(items, write.getItem())
		}
	}
	slices.SortFunc(items, func(a, b client.Item) int { return bytes.Compare(a.Key, b.Key) })
	return items
}

// listVersions returns what the history of key must show.
func (r *tenantRecord) listVersions(key []byte) (items []client.Item) {
	for _, write := range slices.Backward(r.Writes) {
		if bytes.Equal(write.Key, key) {
			items = append(items, write.getItem())
		}
	}
	return items
}

func (w writeRecord) getItem() client.Item {
	return client.Item{Key: w.Key, Value: w.Value, Timestamp: w.Timestamp, IsDeleted: w.IsDeleted}
}

// forEachFixture runs test on a fresh copy of each archive.
func forEachFixture(t *testing.T, test func(t *testing.T, directory string, expected *expectation)) {
	paths, err := filepath.Glob(filepath.Join("testdata", "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			directory, expected := extractFixture(t, path)
			test(t, directory, expected)
		})
	}
}

func extractArchive(t *testing.T, path, directory string) {
	archive, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(directory, archive))
}

func extractFixture(t *testing.T, path string) (directory string, expected *expectation) {
	directory = t.TempDir()
	extractArchive(t, path, directory)
	data, err := os.ReadFile(filepath.Join(directory, expectationName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &expected))
	return directory, expected
}

// startFixture starts the nodes of an extracted archive, with clockOffset added to each clock.
func startFixture(t *testing.T, directory string, clockOffset time.Duration) (*localcluster.Cluster, *client.Client) {
	dataDirectories, err := filepath.Glob(filepath.Join(directory, "node-?"))
	require.NoError(t, err)
	port := lockFixturePorts(t)
	// An earlier test of the same archive has left a boot memory, which shows these directories to be rolled back.
	for _, dataDirectory := range dataDirectories {
		require.NoError(t, (&localcluster.Node{DataDirectory: dataDirectory}).PowerOff())
	}
	return startCluster(t, localcluster.Config{Directory: directory, NodeCount: len(dataDirectories), BasePort: port, ClockOffset: clockOffset})
}

// lockFixturePorts returns basePort once no other test uses it.
func lockFixturePorts(t *testing.T) int {
	clustertest.SkipIfShort(t)
	var lock io.Closer
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		var err error
		lock, err = net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(lockPort)))
		require.NoError(collect, err)
	}, lockTimeout, harness.PollInterval)
	t.Cleanup(func() { _ = lock.Close() })
	return basePort
}

// startCluster starts a secured cluster whose shards do not merge.
func startCluster(t *testing.T, config localcluster.Config) (*localcluster.Cluster, *client.Client) {
	config.IsSecure, config.GCInterval = true, time.Second
	config.ExtraFlags = append(config.ExtraFlags, "--merge-delay", "24h")
	cluster := clustertest.Start(t, config)
	return cluster, connectClient(t, cluster, client.WithTokenFile(cluster.Security.AdminTokenFile))
}

func connectClient(t *testing.T, cluster *localcluster.Cluster, token client.ConnectOption) *client.Client {
	store, err := client.Connect(t.Context(), cluster.Endpoints(), client.WithCAFile(cluster.Security.CAFile), token)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

// runCommand returns the standard output of binary. The error includes its standard error.
func runCommand(t *testing.T, binary string, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(t.Context(), binary, arguments...).Output()
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit {
		err = fmt.Errorf("%q: %w: %s", arguments, err, exit.Stderr)
	}
	return output, err
}

// readJSON requires that the command succeeds, and decodes its output.
func readJSON[T any](t *testing.T, binary string, arguments ...string) (result T) {
	output, err := runCommand(t, binary, append(arguments, "-o", "json")...)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &result))
	return result
}

// addConnectionFlags makes arguments those of an administrator's command for cluster.
func addConnectionFlags(cluster *localcluster.Cluster, arguments ...string) []string {
	arguments = append(arguments, "--endpoints", strings.Join(cluster.Endpoints(), ","))
	if cluster.Security.CAFile != "" {
		arguments = append(arguments, "--ca-file", cluster.Security.CAFile, "--token-file", cluster.Security.AdminTokenFile)
	}
	return arguments
}

// runOnBackup runs the backup or restore command, and returns the backup's timestamp.
func runOnBackup(t *testing.T, binary string, cluster *localcluster.Cluster, arguments ...string) client.Timestamp {
	return readJSON[struct{ Timestamp client.Timestamp }](t, binary, addConnectionFlags(cluster, arguments...)...).Timestamp
}

func readFormats(t *testing.T, binary string) json.RawMessage {
	return readJSON[map[string]json.RawMessage](t, binary, "version")["data_formats"]
}

// waitForCollection returns once the watermark has left versionCount versions in the history of key.
func waitForCollection(t *testing.T, tenant *client.Tenant, key []byte, versionCount int) {
	harness.WaitUntil(t, "cleanup removes the old versions of key "+strconv.Quote(string(key)), func() bool {
		page, err := tenant.History(t.Context(), client.HistoryQuery{Key: key})
		return err == nil && len(page.Items) == versionCount
	})
}

// sendWrite returns the timestamp that the cluster acknowledges for write.
func sendWrite(t *testing.T, tenant *client.Tenant, write writeRecord) client.Timestamp {
	results, err := tenant.WriteBatch(t.Context(), []client.Write{{
		Key: write.Key, Value: write.Value, IsDelete: write.IsDeleted, Options: []client.WriteOption{client.IdempotencyKey(write.IdempotencyKey)},
	}})
	require.NoError(t, err)
	require.NoError(t, results[0].Err)
	return results[0].Timestamp
}
