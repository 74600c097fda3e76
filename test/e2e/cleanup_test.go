package e2e

import (
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
)

// One node is paused with tombstones left to sweep and the tenant's first ID in its cache. Meanwhile
// the tenant is deleted and re-created, and deleted keys are written again. That node must erase none
// of the fresh data when it resumes, which shows once it leads the shard.
func TestCleanupNeverErasesRecreatedTenantOnLaggingReplica(t *testing.T) {
	const keyCount, incarnationCount = 200, 4
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: 1, Retention: shortRetention, GCInterval: shortGCInterval})
	healthy, lagging := cluster.Nodes[0], cluster.Nodes[2]
	first, neighbor := createTenant(t, lagging, "onboarding"), createTenant(t, lagging, "neighbor")
	oldData := first.putKeys(t, lagging, "key-", 2*keyCount, 64)
	neighborData := neighbor.putKeys(t, lagging, "key-", keyCount, 64)
	neighbor.deleteKeys(t, lagging, neighborData)
	require.NoError(t, lagging.Pause())

	current, currentData := first, oldData
	for range incarnationCount {
		current.deleteTenant(t, healthy)
		current = createTenant(t, healthy, first.Name)
		require.NotEqual(t, first.ID, current.ID)
		current.requireContents(t, healthy, 0, nil)
		currentData = current.putKeys(t, healthy, "key-", keyCount, 64)
	}
	neighborData = neighbor.putKeys(t, healthy, "key-", keyCount/2, 64)
	lastWrite := neighbor.makeDelete("absent").requireSuccess(t, healthy).timestamp
	current.waitForWatermark(t, healthy, lastWrite)
	require.NoError(t, lagging.Resume())

	// A write by name through the stale cache reaches the new tenant; requests for the old ID reach nothing.
	currentData["fresh"] = version{"value", current.makePut("fresh", "value").requireSuccess(t, lagging).timestamp}
	first.makePut("stale", "value").addParameter("tenant_id", first.ID).requireCode(t, lagging, "tenant_not_found")
	first.makeRequest(http.MethodDelete, "").addParameter("id", first.ID).requireCode(t, lagging, "tenant_not_found")

	current.waitForWatermark(t, healthy, currentData["fresh"].timestamp)
	for _, node := range cluster.Nodes {
		waitUntil(t, node.Name+" has swept", func() bool { return sumMetric(t, versionsRemovedMetric, node) >= keyCount })
	}
	for _, leader := range []*localcluster.Node{lagging, healthy} {
		moveLeader(t, cluster, current, leader)
		current.requireContents(t, leader, 0, currentData)
		neighbor.requireContents(t, leader, 0, neighborData)
		first.makeGet("key-000000").addParameter("at", oldData["key-000000"].timestamp).requireCode(t, leader, "below_watermark")
	}
}

func TestSnapshotKeepsItsVersionsThroughCleanup(t *testing.T) {
	const keyCount = 100
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Retention: shortRetention, GCInterval: shortGCInterval})
	node := cluster.Nodes[0]
	held, other := createTenant(t, node, "held"), createTenant(t, node, "other")
	overwritten := held.putKeys(t, node, "key-", keyCount, 64)
	expected := held.putKeys(t, node, "key-", keyCount, 64)
	snapshot := held.createSnapshot(t, node)
	held.deleteKeys(t, node, expected)

	other.waitForWatermark(t, node, other.makeDelete("absent").requireSuccess(t, node).timestamp)
	for _, replica := range cluster.Nodes {
		waitUntil(t, replica.Name+" has swept", func() bool { return sumMetric(t, versionsRemovedMetric, replica) >= keyCount })
	}
	held.requireContents(t, node, snapshot, expected)
	held.requireContents(t, node, 0, nil)
	held.makeGet("key-000000").addParameter("at", overwritten["key-000000"].timestamp).requireCode(t, node, "below_watermark")
}

func TestDiskSpaceReturnsAfterDeletesAndTenantPurge(t *testing.T) {
	const keyCount, valueBytes = 1024, 64 << 10
	const tenantBytes = keyCount * valueBytes
	t.Parallel()
	cluster := clustertest.Start(t, localcluster.Config{Retention: shortRetention, GCInterval: shortGCInterval})
	node := cluster.Nodes[0]
	emptied, purged := createTenant(t, node, "emptied"), createTenant(t, node, "purged")
	deletedData := emptied.putKeys(t, node, "deleted-", keyCount, valueBytes)
	keptData := emptied.putKeys(t, node, "kept-", 100, 64)
	purged.putKeys(t, node, "key-", keyCount, valueBytes)

	// The Raft log is left out: its size is bounded whatever the data.
	waitForEngineSize := func(minimum, maximum int64) {
		t.Helper()
		for _, replica := range cluster.Nodes {
			waitUntil(t, fmt.Sprintf("the engine of %s has %d to %d bytes", replica.Name, minimum, maximum), func() bool {
				size := measureDirectory(filepath.Join(replica.DataDirectory, "engine"))
				return minimum <= size && size <= maximum
			})
		}
	}
	waitForEngineSize(tenantBytes*3/2, 4*tenantBytes)
	emptied.deleteKeys(t, node, deletedData)
	waitForEngineSize(tenantBytes/2, tenantBytes*5/4)
	purged.deleteTenant(t, node)
	waitForEngineSize(0, tenantBytes/8)

	maps.Copy(keptData, emptied.putKeys(t, node, "later-", 10, 64))
	emptied.requireContents(t, node, 0, keptData)
}
