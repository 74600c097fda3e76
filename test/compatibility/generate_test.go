package compatibility

import (
	"archive/zip"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

var (
	generatedName       = flag.String("generate", "", "write testdata/NAME.zip")
	generatorBinary     = flag.String("generate-binary", "", "the binary that writes the archive (default: this build)")
	generatedNodeCount  = flag.Int("generate-nodes", 3, "the number of data directories in the archive")
	generatesFutureData = flag.Bool("generate-future", false, "step all clocks to futureTime before the first put")
)

// longDuration is the retention and the TTL of the snapshots. Both also count the cluster's running time, so neither
// expires in an archive.
const longDuration = 1000 * time.Hour

// generationTime is the nodes' time. It is in the past of any machine, which would otherwise refuse to serve the data.
var generationTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)

type generator struct {
	t        *testing.T
	binary   string
	cluster  *localcluster.Cluster
	store    *client.Client
	expected expectation
}

func TestGenerateFixture(t *testing.T) {
	if *generatedName == "" {
		t.Skip("needs -generate NAME")
	}
	path := filepath.Join("testdata", *generatedName+".zip")
	require.NoFileExists(t, path, "a fixture is never replaced")
	g, contents := &generator{t: t, binary: cmp.Or(*generatorBinary, clustertest.BuildBinary(t))}, t.TempDir()
	g.cluster, g.store = startCluster(t, localcluster.Config{
		Binary: g.binary, NodeCount: *generatedNodeCount, BasePort: lockFixturePorts(t), Retention: time.Second, ClockOffset: time.Until(generationTime),
	})
	g.expected.Formats, g.expected.Retention = readFormats(t, g.binary), longDuration

	parcels, recreated := g.createTenant("parcels"), g.createTenant("recreated")
	if *generatesFutureData {
		g.stepClocks(futureTime)
	}
	g.collectOldVersions(parcels)
	g.writeEveryKind(parcels, "flushed")
	g.writeEveryKind(recreated, "old")
	g.createTenant("empty")
	g.writeTombstones(g.createTenant("unsplit"))
	dropped := g.createTenant("dropped")
	g.put(dropped, "key", "value")
	g.takeBackup(contents)
	g.exportTenant(parcels, contents)

	g.createSnapshot(g.store.OpenTenant(parcels.getInfo()).CreateSnapshot)
	g.deleteTenant(dropped)
	g.deleteTenant(recreated)
	recreated = g.createTenant("recreated")
	g.put(recreated, "overwritten", "new")
	g.put(parcels, "overwritten", "after the first backup")
	g.delete(parcels, "large")
	g.setAccess(parcels)
	g.takeBackup(contents)
	g.exportTenant(parcels, contents)
	marker := g.putMarker(parcels)
	g.splitAndMergeShards(parcels) // The merge makes each node flush its engine.
	g.waitForMarker("engine/*.blob", marker)

	g.writeEveryKind(parcels, "unflushed")
	marker = g.putMarker(g.createTenant("unflushed"))
	g.waitForMarker("log/*", marker)
	g.cluster.Kill()
	for _, node := range g.cluster.Nodes {
		require.False(t, containsMarker(t, node, "engine/*", marker), "%s has flushed the last write; generate again", node.Name)
		require.NoError(t, node.CopyData(filepath.Join(contents, node.Name)))
	}
	g.writeArchive(contents, path)
}

func (g *generator) createTenant(name string) *tenantRecord {
	tenant, err := g.store.CreateTenant(g.t.Context(), name)
	require.NoError(g.t, err)
	record := &tenantRecord{Name: name, ID: tenant.Info().ID, CreatedAt: tenant.Info().CreatedAt, HasRecentPredecessor: tenant.Info().HasRecentPredecessor}
	g.expected.Tenants = append(g.expected.Tenants, record)
	return record
}

func (g *generator) deleteTenant(tenant *tenantRecord) {
	var err error
	tenant.DeletedAt, err = g.store.DeleteTenant(g.t.Context(), tenant.Name, tenant.ID)
	require.NoError(g.t, err)
}

func (g *generator) write(tenant *tenantRecord, write writeRecord) {
	write.Timestamp = sendWrite(g.t, g.store.OpenTenant(tenant.getInfo()), write)
	tenant.Writes = append(tenant.Writes, write)
}

func (g *generator) put(tenant *tenantRecord, key, value string) {
	g.write(tenant, writeRecord{Key: []byte(key), Value: []byte(value)})
}

func (g *generator) delete(tenant *tenantRecord, key string) {
	g.write(tenant, writeRecord{Key: []byte(key), IsDeleted: true})
}

// putMarker stores an incompressible value, which can be found in the nodes' files.
func (g *generator) putMarker(tenant *tenantRecord) []byte {
	marker := make([]byte, 1024)
	_, _ = rand.Read(marker)
	g.put(tenant, "marker", string(marker))
	return marker
}

func (g *generator) writeEveryKind(tenant *tenantRecord, label string) {
	for _, key := range []string{"overwritten", "deleted", "revived", "\x00", "\x00\x00", "\x00\xff\x01", "\xff\xff", strings.Repeat("k", client.MaxKeyBytes)} {
		g.put(tenant, key, label)
	}
	g.put(tenant, "overwritten", label+" again")
	g.delete(tenant, "deleted")
	g.delete(tenant, "revived")
	g.put(tenant, "revived", "\x00\xff"+label)
	g.put(tenant, "empty", "")
	g.put(tenant, "large", strings.Repeat(label, 30_000))
	g.write(tenant, writeRecord{Key: []byte("idempotent"), Value: []byte(label), IdempotencyKey: label})
}

// writeTombstones needs a tenant whose shard is never split or merged, so that cleanup finds them only through the stored index.
func (g *generator) writeTombstones(tenant *tenantRecord) {
	writes := make([]client.Write, client.MaxBatchLength)
	for index := range writes {
		writes[index] = client.Write{Key: []byte(strconv.Itoa(index)), IsDelete: true}
	}
	results, err := g.store.OpenTenant(tenant.getInfo()).WriteBatch(g.t.Context(), writes)
	require.NoError(g.t, err)
	for _, result := range results {
		require.NoError(g.t, result.Err)
	}
	g.expected.TombstoneCount = len(writes)
}

// collectOldVersions lets cleanup remove a version and a tombstone, and then stops it.
func (g *generator) collectOldVersions(tenant *tenantRecord) {
	g.put(tenant, "collected", "removed")
	g.delete(tenant, "collected")
	g.put(tenant, "survivor", "removed")
	g.put(tenant, "survivor", "below the watermark")
	handle := g.store.OpenTenant(tenant.getInfo())
	waitForCollection(g.t, handle, []byte("collected"), 0)
	waitForCollection(g.t, handle, []byte("survivor"), 1)
	g.expected.CollectedAt, tenant.Writes = tenant.Writes[0].Timestamp, tenant.Writes[3:]
	require.NoError(g.t, g.store.SetRetention(g.t.Context(), longDuration))
	g.createSnapshot(g.store.CreateSnapshot)
}

func (g *generator) createSnapshot(create func(context.Context, time.Duration, ...client.ReadOption) (client.Snapshot, error)) {
	snapshot, err := create(g.t.Context(), longDuration)
	require.NoError(g.t, err)
	g.expected.Snapshots = append(g.expected.Snapshots, snapshotRecord(snapshot))
}

func (g *generator) setAccess(tenant *tenantRecord) {
	var err error
	tenant.Token, _, err = g.store.CreateToken(g.t.Context(), client.TokenSpec{Role: client.RoleReadOnly, Tenant: tenant.Name})
	require.NoError(g.t, err)
	secret, revoked, err := g.store.CreateToken(g.t.Context(), client.TokenSpec{Role: client.RoleReadOnly, Tenant: tenant.Name})
	require.NoError(g.t, err)
	_, err = runCommand(g.t, g.binary, addConnectionFlags(g.cluster, "token", "revoke", fmt.Sprint(revoked.ID))...)
	require.NoError(g.t, err)
	tenant.RevokedToken = secret
	tenant.RateLimit = 100_000
	require.NoError(g.t, g.store.SetTenantLimit(g.t.Context(), tenant.ID, tenant.RateLimit))
}

func (g *generator) takeBackup(contents string) {
	g.expected.BackupTimestamps = append(g.expected.BackupTimestamps,
		runOnBackup(g.t, g.binary, g.cluster, "backup", filepath.Join(contents, backupName)))
}

// exportTenant exports at the timestamp of the last backup: everything the first time, and then the changes.
func (g *generator) exportTenant(tenant *tenantRecord, contents string) {
	index := len(g.expected.Exports)
	export := exportRecord{FileName: fmt.Sprintf("export-%d.jsonl", index+1), Timestamp: g.expected.BackupTimestamps[index]}
	arguments := addConnectionFlags(g.cluster, "export", "--tenant", tenant.Name, "--at", export.Timestamp.String())
	if index > 0 {
		arguments = append(arguments, "--since", g.expected.Exports[index-1].Timestamp.String(), "--since-checksum=unchecked")
	}
	output, err := runCommand(g.t, g.binary, arguments...)
	require.NoError(g.t, err)
	require.NoError(g.t, os.WriteFile(filepath.Join(contents, export.FileName), output, 0o600))
	g.expected.Exports = append(g.expected.Exports, export)
}

func (g *generator) stepClocks(target time.Time) {
	offset := time.Until(target)
	for _, node := range g.cluster.Nodes {
		harness.SetClockOffset(g.t, node, offset)
	}
	harness.WaitUntilServing(g.t, g.cluster)
}

// splitAndMergeShards splits the tenant at the keys "e" and "p", and merges the last two parts.
func (g *generator) splitAndMergeShards(tenant *tenantRecord) {
	ctx, handle := g.t.Context(), g.store.OpenTenant(tenant.getInfo())
	first, err := handle.Locate(ctx, []byte("a"))
	require.NoError(g.t, err)
	secondID, err := handle.SplitShard(ctx, []byte("e"))
	require.NoError(g.t, err)
	_, err = handle.SplitShard(ctx, []byte("p"))
	require.NoError(g.t, err)
	operator := g.cluster.NewOperator()
	defer operator.Close()
	harness.WaitUntil(g.t, "the shards merge", func() bool {
		if location, err := handle.Locate(ctx, []byte("p")); err == nil && location.ShardID == secondID {
			return true
		}
		_ = operator.StartMerge(ctx, keyspace.MakeKey(tenant.ID, []byte("e"))) // It is refused until the split is complete.
		return false
	})
	tenant.ShardIDs = map[string]uint64{"a": first.ShardID, "e": secondID, "p": secondID}
}

func (g *generator) waitForMarker(pattern string, marker []byte) {
	for _, node := range g.cluster.Nodes {
		harness.WaitUntil(g.t, node.Name+" has the marker in "+pattern, func() bool { return containsMarker(g.t, node, pattern, marker) })
	}
}

// containsMarker searches the files that match pattern in the node's data directory. It tries two parts of
// marker, because the log's framing may interrupt one.
func containsMarker(t *testing.T, node *localcluster.Node, pattern string, marker []byte) bool {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, pattern))
	require.NoError(t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		data, _ := os.ReadFile(path) // A running node may have removed it.
		return bytes.Contains(data, marker[:64]) || bytes.Contains(data, marker[64:128])
	})
}

func (g *generator) writeArchive(contents, path string) {
	data, err := json.MarshalIndent(g.expected, "", "  ")
	require.NoError(g.t, err)
	require.NoError(g.t, os.WriteFile(filepath.Join(contents, expectationName), data, 0o600))
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	require.NoError(g.t, archive.AddFS(os.DirFS(contents)))
	require.NoError(g.t, archive.Close())
	require.NoError(g.t, os.WriteFile(path, buffer.Bytes(), 0o644))
}
