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
		underReplicatedCount += uint64(stats.UnderReplicatedCount)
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
	runScenario(t, Config{ShardCount: 4}, func(c *Cluster) {
		client := c.NewClient()
		c.WaitUntilSettled()
		for _, node := range c.Nodes {
			node.StallDisk(20 * time.Second)
		}
		c.Sleep(8 * time.Second)
		expectedCount := client.mustGetStatus().UnavailableShardCount
		require.EqualValues(c, 5, expectedCount)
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
		_, tenant, leader := createTenantWithKey(c)
		descriptor, _ := c.Locate(tenant.ID, "key")
		for _, node := range c.Nodes {
			node.StallDisk(20 * time.Second)
		}
		countBefore := leader.instance.core.ReadStats().WriteLatency.Count
		var response *wire.Response
		request := &wire.Request{Operation: wire.Operation_OPERATION_PUT, ShardId: descriptor.ShardId, TenantId: uint64(tenant.ID), Key: []byte("key")}
		leader.instance.core.Submit([]*wire.Request{request}, func(result *wire.Response) { response = result })
		c.WaitUntil("the put ends", func() bool { return response != nil })
		require.True(c, wire.IsTransient(response.Err()), "%v", response.Err())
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
		_, err := client.session.DeleteTenant(context.Background(), tenant.Name, tenant.ID)
		require.NoError(c, err)
		c.Sleep(6 * time.Second)
		require.True(c, slices.ContainsFunc(client.mustGetStatus().Health.HotTenants, (*wire.TenantLoad).GetIsDeleted))
	})
}
