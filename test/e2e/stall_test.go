package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/tools/localcluster"
	"github.com/driftproof/driftproof/internal/tools/localcluster/clustertest"
	"github.com/driftproof/driftproof/test/harness"
)

const stallDuration = 2 * time.Second

// After a stall every ceiling has expired at once. Recovery must cost neither a log entry nor an
// election per shard, and every shard must take writes again.
func TestDiskStallOnThousandsOfShardsDoesNotFloodConsensus(t *testing.T) {
	const shardCount, tenantCount = 4000, 64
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
	// A node that started slowly may have handed over leaderships, and balancing returns each by an election.
	harness.WaitUntil(t, "the elections of the start have ended", func() bool {
		electionCount := harness.SumMetric(t, harness.ElectionsMetric, cluster.Nodes...)
		time.Sleep(2 * stallDuration)
		status, err := cluster.Nodes[0].GetStatus(t.Context())
		if err != nil {
			return false
		}
		for _, node := range status.Nodes {
			if node.LeaderCount < shardCount/len(cluster.Nodes)-1 {
				return false
			}
		}
		return harness.SumMetric(t, harness.ElectionsMetric, cluster.Nodes...) == electionCount
	})
	before := putToAll()

	entriesBefore, electionsBefore := harness.SumMetric(t, harness.EntriesProposedMetric, cluster.Nodes...), harness.SumMetric(t, harness.ElectionsMetric, cluster.Nodes...)
	harness.SetDiskStall(t, stallDuration, cluster.Nodes...)
	time.Sleep(stallDuration)
	for index, after := range putToAll() {
		require.Greater(t, after.Timestamp, before[index].Timestamp)
	}
	time.Sleep(stallDuration)
	harness.WaitUntilServing(t, cluster)

	entryCount := harness.SumMetric(t, harness.EntriesProposedMetric, cluster.Nodes...) - entriesBefore
	electionCount := harness.SumMetric(t, harness.ElectionsMetric, cluster.Nodes...) - electionsBefore
	t.Logf("%d shards, %d puts: %.0f entries, %.0f elections", shardCount, tenantCount, entryCount, electionCount)
	require.GreaterOrEqual(t, entryCount, float64(tenantCount), "the metric counts the puts")
	require.Less(t, entryCount, float64(shardCount/4))
	require.Less(t, electionCount, float64(shardCount/40))
}
