package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func sumScanPages(c *Cluster, handle *kvclient.Tenant, options kvclient.ReadOptions) (totals [3]uint64) {
	for query := (kvclient.ScanQuery{}); ; {
		page, err := handle.ScanPage(context.Background(), query, options)
		require.NoError(c, err)
		for _, item := range page.Items {
			totals = [3]uint64{totals[0] + 1, totals[1] + uint64(len(item.Key)), totals[2] + uint64(len(item.Value))}
		}
		query.PageToken = page.NextPageToken
		if query.PageToken == "" {
			return totals
		}
	}
}

func TestUsageIsExactDuringSplitsMergesAndFailover(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		snapshot := client.CreateSnapshot(tenant, time.Hour, 0)
		handle, isDone := c.NewClient().session.PinTenant(tenant), false
		var results []kvclient.Usage
		c.Go(func() {
			for ; !isDone; c.Sleep(5 * time.Millisecond) {
				if usage, err := handle.GetUsage(context.Background(), kvclient.ReadOptions{}); err == nil {
					results = append(results, usage)
				}
			}
		})
		for index, key := range []string{"m", "p", "s"} {
			client.MustSplit(tenant.ID, key)
			client.MustPut(tenant, key)
			c.WaitUntil("a result includes the write", func() bool { return len(results) > 0 && results[len(results)-1].KeyCount >= uint64(index+2) })
			_, leader := c.Locate(tenant.ID, key)
			leader.Kill()
			c.Heal()
			c.WaitUntilSettled()
			client.MustMerge(tenant.ID, "key", key)
		}
		isDone = true
		c.Sleep(time.Second)
		for _, usage := range results {
			require.Equal(c, sumScanPages(c, handle, kvclient.ReadOptions{At: kvclient.Explicit(usage.Timestamp)}),
				[3]uint64{usage.KeyCount, usage.KeyBytes, usage.ValueBytes})
		}
		require.Equal(c, wire.Code_CODE_OK, client.DeleteSnapshot(tenant, snapshot.SnapshotID).Code)
	})
}

func TestUsageCompletesWithMorePagesThanTheRateLimitAdmits(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for _, key := range []string{"m", "p", "s"} {
			client.MustSplit(tenant.ID, key)
		}
		setTenantLimit(client, tenant, 1)
		usage, err := client.session.PinTenant(tenant).GetUsage(context.Background(), kvclient.ReadOptions{})
		require.NoError(c, err)
		require.EqualValues(c, 1, usage.KeyCount)
		setTenantLimit(client, tenant, 0)
	})
}

func TestUsageListStopsAtAFailedTenantAndResumes(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		var tenants []kvclient.TenantInfo
		for _, name := range []string{"a", "b", "c"} {
			tenants = append(tenants, client.OpenTenant(name))
			client.MustPut(tenants[len(tenants)-1], "key")
		}
		for _, key := range []string{"m", "n", "o", "p", "q", "r", "s", "t"} {
			client.MustSplit(tenants[1].ID, key)
		}
		snapshot := client.CreateSnapshot(kvclient.TenantInfo{}, time.Hour, 0)
		listUsage := func(token string) (kvclient.UsagePage, error) {
			ctx, cancel := c.driver.WithTimeout(context.Background(), 500*time.Millisecond)
			defer cancel()
			return client.session.ListUsage(ctx, token, kvclient.Explicit(snapshot.Timestamp))
		}
		setTenantLimit(client, tenants[1], 1)
		first, err := listUsage("")
		require.NoError(c, err)
		require.Len(c, first.Tenants, 1)
		_, err = listUsage(first.NextPageToken)
		require.ErrorContains(c, err, `tenant "b"`)
		setTenantLimit(client, tenants[1], 0)
		second, err := listUsage(first.NextPageToken)
		require.NoError(c, err)
		require.Len(c, second.Tenants, 2)
		require.Equal(c, []any{"b", uint64(1), ""}, []any{second.Tenants[0].Name, second.Tenants[0].KeyCount, second.NextPageToken})
		require.Equal(c, wire.Code_CODE_OK, client.DeleteSnapshot(kvclient.TenantInfo{}, snapshot.SnapshotID).Code)
	})
}

func setTenantLimit(client *Client, tenant kvclient.TenantInfo, rate float64) {
	require.NoError(client.cluster, client.session.ChangeSettings(context.Background(), &wire.ChangeSettingsRequest{
		Change: &wire.ChangeSettingsRequest_Limit{Limit: &wire.TenantRate{TenantId: uint64(tenant.ID), Rate: rate}},
	}))
	client.cluster.Sleep(2 * time.Second)
}
