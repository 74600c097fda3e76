package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func sumShardMetrics(c *Cluster) (unavailableCount, underReplicatedCount uint64) {
	for _, node := range c.Nodes {
		stats := node.instance.core.ReadStats()
		unavailableCount += stats.UnavailableShardCount
		underReplicatedCount += stats.UnderReplicatedCount
	}
	return unavailableCount, underReplicatedCount
}

func (c *Client) mustGetHistory() *wire.ClusterHealth {
	request := &wire.GetStatusRequest{IncludeHistory: true}
	response, err := c.router.Control(context.Background(), &wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: request}})
	require.NoError(c.cluster, err)
	return response.Status.Health
}

func TestMetricAndHistoryCountTheStalledShardsOfTheStatus(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, ShardCount: 1}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		c.WaitUntilSettled()
		descriptor, leader := c.Locate(tenant.ID, "key")
		for _, node := range append(c.listFollowers(descriptor, leader), leader) {
			node.StallDisk(20 * time.Second)
		}
		c.Sleep(8 * time.Second)
		expectedCount := client.mustGetStatus().UnavailableShardCount
		require.EqualValues(c, 1, expectedCount)
		unavailableCount, _ := sumShardMetrics(c)
		require.Equal(c, expectedCount, unavailableCount)
		history := client.mustGetHistory().History
		require.Equal(c, expectedCount, history[len(history)-1].UnavailableShardCount)
	})
}

func TestMetricCountsTheUnderReplicatedShardsOfTheStatus(t *testing.T) {
	runScenario(t, Config{ShardCount: 1}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		followers := c.listFollowers(c.Locate(tenant.ID, "key"))
		c.setConnected(followers[0], followers[1], false)
		c.Sleep(5 * time.Second)
		expectedCount := client.mustGetStatus().UnderReplicatedShardCount
		require.Positive(c, expectedCount)
		_, underReplicatedCount := sumShardMetrics(c)
		require.Equal(c, expectedCount, underReplicatedCount)
	})
}

func TestFailedWritesAreNoThroughput(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		for _, node := range c.Nodes {
			node.StallDisk(20 * time.Second)
		}
		c.Sleep(100 * time.Millisecond)
		countBefore := leader.instance.core.ReadStats().WriteLatency.Count
		require.NotEqual(c, wire.Code_CODE_OK, client.Write(tenant, "key", Write{}).Code)
		c.Sleep(time.Second)
		require.Equal(c, countBefore, leader.instance.core.ReadStats().WriteLatency.Count)
	})
}

func TestRankingMarksADeletedTenant(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		c.WaitUntil("the tenant is ranked", func() bool {
			for range 64 {
				client.MustPut(tenant, "key")
			}
			return len(client.mustGetStatus().Health.HotTenants) > 0
		})
		require.False(c, client.mustGetStatus().Health.HotTenants[0].IsDeleted)
		require.Equal(c, wire.Code_CODE_OK, client.DeleteTenant(tenant).Code)
		c.Sleep(6 * time.Second)
		require.True(c, slices.ContainsFunc(client.mustGetStatus().Health.HotTenants, (*wire.TenantLoad).GetIsDeleted))
	})
}
