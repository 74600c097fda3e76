package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/localcluster"
	"github.com/driftproof/driftproof/internal/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const stallDuration = 2 * time.Second

// After a stall every ceiling has expired at once. Recovery must cost neither a log entry nor an
// election per shard, and every shard must take writes again.
// On a busy host a delayed process rightly loses its shards, so one stall within the bounds suffices.
// TestStallOfAllDisksCostsNoElection in package sim bounds every stall.
func TestDiskStallOnThousandsOfShardsDoesNotFloodConsensus(t *testing.T) {
	const shardCount, tenantCount, maxStallCount = 4000, 64, 5
	cluster := clustertest.Start(t, localcluster.Config{ShardCount: shardCount})
	var owners []harness.Tenant
	for index := range tenantCount {
		owners = append(owners, harness.CreateTenant(t, cluster.Nodes[0], fmt.Sprint("tenant-", index)))
	}
	putToAll := func() []harness.Response {
		var puts []harness.Request
		for _, owner := range owners {
			puts = append(puts, owner.MakePut("key", "value"))
		}
		return harness.SendAll(t, cluster.Nodes[0], puts)
	}
	before := putToAll()

	for range maxStallCount {
		entriesBefore, electionsBefore := harness.SumMetric(t, harness.EntriesProposedMetric, cluster.Nodes...), harness.SumMetric(t, harness.ElectionsMetric, cluster.Nodes...)
		harness.SetDiskStall(t, stallDuration, cluster.Nodes...)
		time.Sleep(stallDuration)
		after := putToAll()
		for index := range after {
			require.Greater(t, after[index].Timestamp, before[index].Timestamp)
		}
		before = after
		time.Sleep(stallDuration)
		harness.WaitUntilServing(t, cluster)

		entryCount := harness.SumMetric(t, harness.EntriesProposedMetric, cluster.Nodes...) - entriesBefore
		electionCount := harness.SumMetric(t, harness.ElectionsMetric, cluster.Nodes...) - electionsBefore
		t.Logf("%d shards, %d puts: %.0f entries, %.0f elections", shardCount, tenantCount, entryCount, electionCount)
		require.GreaterOrEqual(t, entryCount, float64(tenantCount), "the metric counts the puts")
		if entryCount < shardCount/4 && electionCount < shardCount/40 {
			return
		}
	}
	t.Fatalf("each of %d stalls cost at least %d entries or %d elections", maxStallCount, shardCount/4, shardCount/40)
}
