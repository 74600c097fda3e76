package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func waitUntilSwept(client *Client, tenant kvclient.TenantInfo, write *history.Record) {
	client.cluster.WaitUntil("the watermark passes the write", func() bool { return client.ReadWatermark(tenant).Timestamp > write.Timestamp })
	client.cluster.Sleep(2 * time.Second)
}

// recreateTenantWithKey replaces old with a tenant of the same name in which "key" has a value.
func recreateTenantWithKey(c *Cluster, old kvclient.TenantInfo) kvclient.TenantInfo {
	client := c.NewClient()
	require.True(c, client.DeleteTenant(old).IsServed())
	successor := client.MustCreateTenant(old.Name)
	client.MustPut(successor, "key")
	return successor
}

func TestUnsyncedWriteIsNotAcknowledged(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		c.Sleep(time.Second)
		stallAllDisks(c, 2*shortStall)
		client.Timeout = shortStall
		client.Write(tenant, "key", Write{})
		restartAfterPowerLoss(c)
	})
}

func TestLogKeepsEntriesThatTheEngineHasNotFlushed(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for index := range 40 {
			require.True(c, client.Write(tenant, strconv.Itoa(index), Write{PaddingBytes: 4 << 10}).IsServed())
		}
		c.Sleep(3 * time.Second)
		restartAfterPowerLoss(c)
	})
}

// The write is on the leader and on one follower. That follower loses it, and the leader stops.
func TestRolledBackDiskDoesNotHideAnAcknowledgedWrite(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		others := listOthers(c, leader)
		rolledBack, observer := others[0], others[1]
		image := rolledBack.CopyDisk()
		c.Sleep(time.Second)
		c.Partition(observer)
		client.MustPut(tenant, "key")
		rolledBack.RestoreDisk(image, false)
		leader.Kill()
		c.HealNetwork()
		rolledBack.Start()
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, client.Get(tenant, "key", Read{}).Code)
	})
}

func TestRetryAfterALostResponseReturnsTheFirstTimestamp(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.InterceptResponse = func(*wire.Request, *wire.Response) bool {
			client.InterceptResponse = nil
			require.True(c, c.NewClient().Get(tenant, "key", Read{}).IsServed())
			return false
		}
		client.MustPut(tenant, "key")
	})
}

func TestConditionIncludesPendingWrites(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		stallAllDisks(c, shortStall)
		for range 2 {
			c.Go(func() { client.clone().Write(tenant, "new", Write{Condition: wire.Condition_CONDITION_ABSENT}) })
		}
		c.Sleep(2 * shortStall)
	})
}

func TestLaggingFollowerAnswersNoReadAboveItsAppliedTimestamp(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		follower := listOthers(c, leader)[0]
		c.Sleep(3 * time.Second) // The follower needs a report from the catalog to bound the watermark.
		c.Partition(follower)
		put := client.MustPut(tenant, "key")
		require.False(c, client.GetFromNode(follower, tenant, "key", Read{At: put.Timestamp, AllowFollower: true}).IsServed())
	})
}

func TestIsolatedFollowerAnswersNoReadBelowTheWatermark(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		follower, put := listOthers(c, leader)[0], client.MustPut(tenant, "key")
		read := Read{At: put.Timestamp, AllowFollower: true}
		c.WaitUntil("the follower answers", func() bool { return client.GetFromNode(follower, tenant, "key", read).IsServed() })
		c.Partition(follower)
		waitUntilSwept(client, tenant, put)
		require.False(c, client.GetFromNode(follower, tenant, "key", read).IsServed(), "a follower answered below the reported watermark")
	})
}

// After the pause, the deposed controller still answers the reports of its own node.
func TestPausedControllerAnswersNoReadBelowTheWatermark(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		_, controller := c.Locate(keyspace.CatalogTenant, "")
		put := client.MustPut(tenant, "key")
		read := Read{At: put.Timestamp, AllowFollower: true}
		c.WaitUntil("the controller's node answers", func() bool { return client.GetFromNode(controller, tenant, "key", read).IsServed() })
		resume := controller.Pause()
		c.Partition(controller)
		waitUntilSwept(client, tenant, put)
		resume()
		for range 100 {
			require.False(c, client.GetFromNode(controller, tenant, "key", read).IsServed(), "a follower answered below the reported watermark")
			c.Sleep(20 * time.Millisecond)
		}
	})
}

func TestWriteWithStaleNameCacheReachesTheSuccessor(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		stale, old, _ := createTenantWithKey(c)
		successor := recreateTenantWithKey(c, old)
		require.Equal(c, successor.ID, stale.MustPut(kvclient.TenantInfo{Name: old.Name}, "key").Tenant)
	})
}

func TestReadWithStaleNameCacheReachesTheSuccessor(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		stale, old, _ := createTenantWithKey(c)
		successor := recreateTenantWithKey(c, old)
		require.Equal(c, successor.ID, stale.Get(kvclient.TenantInfo{Name: old.Name}, "key", Read{}).Tenant)
	})
}

func TestLateTenantDeleteKeepsTheSuccessor(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, old, _ := createTenantWithKey(c)
		successor := recreateTenantWithKey(c, old)
		client.DeleteTenant(old)
		require.True(c, client.Get(successor, "key", Read{}).IsServed())
	})
}

func TestDeletedTenantIsReadableUntilTheWatermarkPasses(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		put := client.MustPut(tenant, "key")
		require.True(c, client.DeleteTenant(tenant).IsServed())
		c.Sleep(5 * time.Second)
		require.True(c, client.Get(tenant, "key", Read{At: put.Timestamp}).IsServed())
	})
}

func TestReadBelowTheWatermarkIsRefused(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		overwritten := client.MustPut(tenant, "key")
		waitUntilSwept(client, tenant, client.MustPut(tenant, "key"))
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, client.Get(tenant, "key", Read{At: overwritten.Timestamp}).Code)
	})
}

func TestSweptTombstoneExposesNoOlderVersion(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		waitUntilSwept(client, tenant, client.Write(tenant, "key", Write{IsDelete: true}))
		require.Equal(c, wire.Code_CODE_KEY_NOT_FOUND, client.Get(tenant, "key", Read{}).Code)
	})
}

func TestTenantSnapshotOutlastsTheRetention(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		snapshot := client.CreateSnapshot(tenant, 20*time.Second, 0)
		client.MustPut(tenant, "key")
		c.Sleep(8 * time.Second)
		require.True(c, client.Get(tenant, "key", Read{At: snapshot.Timestamp}).IsServed())
	})
}
