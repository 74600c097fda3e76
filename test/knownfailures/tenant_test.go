package knownfailures

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/test/harness"
)

// One node is paused with tombstones left to sweep and the tenant's first ID in its cache. Meanwhile
// the tenant is deleted and re-created, and deleted keys are written again. That node must erase none
// of the fresh data when it resumes, which shows once it leads the shard.
func TestRow09CleanupNeverErasesRecreatedTenantOnLaggingReplica(t *testing.T) {
	const keyCount, incarnationCount = 200, 100
	t.Parallel()
	f := startCleaningFixture(t)
	healthy, lagging := f.Nodes[0], f.Nodes[2]
	first, neighbor := harness.CreateTenant(t, lagging, "onboarding"), harness.CreateTenant(t, lagging, "neighbor")
	oldData := first.PutKeys(t, lagging, "key-", 2*keyCount, 64)
	neighborData := neighbor.PutKeys(t, lagging, "key-", keyCount, 64)
	neighbor.DeleteKeys(t, lagging, neighborData)
	harness.WaitUntil(t, "cleanup has begun", func() bool { return harness.SumMetric(t, harness.VersionsRemovedMetric, lagging) > 0 })
	neighbor.DeleteKeys(t, lagging, neighbor.PutKeys(t, lagging, "key-", keyCount, 64))
	require.NoError(t, lagging.Pause())

	current, currentData := first, oldData
	for range incarnationCount {
		current.DeleteTenant(t, healthy)
		current = harness.CreateTenant(t, healthy, first.Name)
		require.NotEqual(t, first.ID, current.ID)
		current.RequireContents(t, healthy, 0, nil)
		currentData = current.PutKeys(t, healthy, "key-", keyCount, 64)
	}
	neighborData = neighbor.PutKeys(t, healthy, "key-", keyCount/2, 64)
	lastWrite := neighbor.MakeDelete("absent").RequireSuccess(t, healthy).Timestamp
	current.WaitForWatermark(t, healthy, lastWrite)
	require.NoError(t, lagging.Resume())

	// A write by name through the stale cache reaches the new tenant; requests for the old ID reach nothing.
	currentData["fresh"] = harness.Version{Value: "value", Timestamp: current.MakePut("fresh", "value").RequireSuccess(t, lagging).Timestamp}
	first.MakePut("stale", "value").AddParameter("tenant_id", first.ID).RequireCode(t, lagging, "tenant_not_found")
	first.MakeRequest(http.MethodDelete, "").AddParameter("id", first.ID).RequireCode(t, lagging, "tenant_not_found")

	current.WaitForWatermark(t, healthy, currentData["fresh"].Timestamp)
	for _, node := range f.Nodes {
		harness.WaitUntil(t, node.Name+" has swept", func() bool { return harness.SumMetric(t, harness.VersionsRemovedMetric, node) >= keyCount })
	}
	for _, leader := range []*localcluster.Node{lagging, healthy} {
		harness.MoveLeader(t, f.Cluster, current, leader)
		f.withTenant(current).requireContentsOn(leader, currentData)
		f.withTenant(neighbor).requireContentsOn(leader, neighborData)
		first.MakeGet("key-000000").AddParameter("at", oldData["key-000000"].Timestamp).RequireCode(t, leader, "below_watermark")
	}
}
