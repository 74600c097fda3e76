package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

func TestSnapshotKeepsItsVersionsThroughCleanup(t *testing.T) {
	const keyCount = 100
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Retention: harness.ShortRetention, GCInterval: harness.ShortGCInterval})
	node := cluster.Nodes[0]
	held, other := harness.CreateTenant(t, node, "held"), harness.CreateTenant(t, node, "other")
	overwritten := held.PutKeys(t, node, "key-", keyCount, 64)
	expected := held.PutKeys(t, node, "key-", keyCount, 64)
	snapshot := held.CreateSnapshot(t, node)
	// A sweep takes the writes that a replica has applied together only once the watermark has passed them all.
	// The check waits until every replica has applied the puts, so that no delete is applied with them.
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t),
		"cluster", "check", "--endpoints", node.Address, "--timeout", harness.WaitTimeout.String()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	held.DeleteKeys(t, node, expected)

	other.WaitForWatermark(t, node, other.MakeDelete("absent").RequireSuccess(t, node).Timestamp)
	for _, replica := range cluster.Nodes {
		harness.WaitUntil(t, replica.Name+" has swept", func() bool { return harness.SumMetric(t, harness.VersionsRemovedMetric, replica) >= keyCount })
	}
	held.RequireContents(t, node, snapshot, expected)
	held.RequireContents(t, node, 0, nil)
	held.MakeGet("key-000000").AddParameter("at", overwritten["key-000000"].Timestamp).RequireCode(t, node, "below_watermark")
}

// A follower can apply the last puts and the first deletes together. It then sweeps those puts' predecessors only after the release.
func TestSnapshotKeepsItsVersionsWhenDeletesFollowAtOnce(t *testing.T) {
	const keyCount = 100
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Retention: harness.ShortRetention, GCInterval: harness.ShortGCInterval})
	node := cluster.Nodes[0]
	held, other := harness.CreateTenant(t, node, "held"), harness.CreateTenant(t, node, "other")
	overwritten := held.PutKeys(t, node, "key-", keyCount, 64)
	expected := held.PutKeys(t, node, "key-", keyCount, 64)
	create := held.MakeRequest(http.MethodPost, "/snapshots")
	create.Body = `{"ttl": "1h"}`
	snapshot := harness.DecodeBody[struct {
		ID        string
		Timestamp hlc.Timestamp
	}](t, create.RequireSuccess(t, node))
	held.DeleteKeys(t, node, expected)

	other.WaitForWatermark(t, node, other.MakeDelete("absent").RequireSuccess(t, node).Timestamp)
	// The leader has applied every put that it has acknowledged.
	harness.WaitUntil(t, "a replica has swept", func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(replica *localcluster.Node) bool {
			return harness.SumMetric(t, harness.VersionsRemovedMetric, replica) >= keyCount
		})
	})
	held.RequireContents(t, node, snapshot.Timestamp, expected)
	held.RequireContents(t, node, 0, nil)
	held.MakeGet("key-000000").AddParameter("at", overwritten["key-000000"].Timestamp).RequireCode(t, node, "below_watermark")

	held.MakeRequest(http.MethodDelete, "/snapshots/"+snapshot.ID).RequireSuccess(t, node)
	for _, replica := range cluster.Nodes {
		harness.WaitUntil(t, replica.Name+" has swept every version", func() bool {
			return harness.SumMetric(t, harness.VersionsRemovedMetric, replica) >= 3*keyCount
		})
	}
}

func TestDiskSpaceReturnsAfterDeletesAndTenantPurge(t *testing.T) {
	const keyCount, valueBytes = 1024, 64 << 10
	const tenantBytes = keyCount * valueBytes
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Retention: harness.ShortRetention, GCInterval: harness.ShortGCInterval})
	node := cluster.Nodes[0]
	emptied, purged := harness.CreateTenant(t, node, "emptied"), harness.CreateTenant(t, node, "purged")
	deletedData := emptied.PutKeys(t, node, "deleted-", keyCount, valueBytes)
	keptData := emptied.PutKeys(t, node, "kept-", 100, 64)
	purged.PutKeys(t, node, "key-", keyCount, valueBytes)

	// The Raft log is left out: its size is bounded whatever the data.
	waitForEngineSize := func(minimum, maximum int64) {
		t.Helper()
		for _, replica := range cluster.Nodes {
			harness.WaitUntil(t, fmt.Sprintf("the engine of %s has %d to %d bytes", replica.Name, minimum, maximum), func() bool {
				size := harness.MeasureDirectory(filepath.Join(replica.DataDirectory, "engine"))
				return minimum <= size && size <= maximum
			})
		}
	}
	waitForEngineSize(tenantBytes*3/2, 4*tenantBytes)
	emptied.DeleteKeys(t, node, deletedData)
	waitForEngineSize(tenantBytes/2, tenantBytes*5/4)
	purged.DeleteTenant(t, node)
	waitForEngineSize(0, tenantBytes/8)

	maps.Copy(keptData, emptied.PutKeys(t, node, "later-", 10, 64))
	emptied.RequireContents(t, node, 0, keptData)
}

func TestExactSnapshotSurvivesAMergeWithAShardThatLacksItsHold(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{
		ShardCount: 1, Retention: harness.ShortRetention, GCInterval: harness.ShortGCInterval, ExtraFlags: []string{"--merge-delay", "1s"},
	})
	node := cluster.Nodes[0]
	// The keys of tenant ID 2 precede those of ID 1.
	right, left := harness.CreateTenant(t, node, "right"), harness.CreateTenant(t, node, "left")
	require.Equal(t, []string{"1", "2"}, []string{right.ID, left.ID})
	expected := left.PutKeys(t, node, "key-", 10, 64)
	create := left.MakeRequest(http.MethodPost, "/snapshots")
	create.Body = `{"ttl": "1h", "exact": true}`
	snapshot := harness.DecodeBody[struct{ Timestamp hlc.Timestamp }](t, create.RequireSuccess(t, node)).Timestamp
	left.DeleteKeys(t, node, expected)
	left.WaitForWatermark(t, node, left.MakeDelete("absent").RequireSuccess(t, node).Timestamp)

	connection, err := client.Connect(t.Context(), cluster.Endpoints())
	require.NoError(t, err)
	defer connection.Close()
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t),
		"cluster", "split", "--tenant", right.Name, "--endpoints", node.Address, "--timeout", harness.WaitTimeout.String()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	harness.WaitUntil(t, "the halves have merged", func() bool {
		status, err := connection.Status(t.Context())
		return err == nil && status.ShardCount == 1
	})
	left.RequireContents(t, node, snapshot, expected)
}
