package sim

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

func isKeyRemovedWithin(node *Node, tenant kvclient.TenantInfo, key string, timeout time.Duration) bool {
	return isTrueWithin(node.cluster, timeout, func() bool { return node.IsOpen() && countStoredVersions(node, tenant, key) == 0 })
}

// overwriteUntilTruncated writes enough that, with makeTruncatingConfig, an absent node needs a snapshot.
func overwriteUntilTruncated(client *Client, tenant kvclient.TenantInfo) {
	for range 50 {
		require.True(client.cluster, client.Write(tenant, "key", Write{PaddingBytes: 4 << 10}).IsServed())
	}
	client.cluster.Sleep(truncationDelay)
}

func TestFullNodeFreesATenantThatWasDeletedInItsAbsence(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		client, deleted, _ := createTenantWithKey(c)
		remaining, full := client.MustCreateTenant("remaining"), c.Nodes[2]
		waitForStoredVersions(c, deleted, "key", 1)
		full.FlushEngine()
		full.SetDiskFull(true)
		full.Kill()
		c.WaitUntil("puts resume", func() bool { return client.Write(remaining, "key", Write{}).IsServed() })
		require.True(c, client.DeleteTenant(deleted).IsServed())
		overwriteUntilTruncated(client, remaining)
		full.Start()
		require.True(c, isKeyRemovedWithin(full, deleted, "key", time.Minute), "the full node keeps the deleted tenant")
	})
}

// measureUsedBytes counts a file with several links once.
func (f *fileSystem) measureUsedBytes() (usedBytes uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	inodes := map[*inode]*inode{}
	var visit func(*inode)
	visit = func(current *inode) {
		if inodes[current] == nil {
			inodes[current], usedBytes = current, usedBytes+uint64(len(current.data))
			for _, child := range current.children {
				visit(child)
			}
		}
	}
	visit(f.root)
	return usedBytes
}

// limitDiskCapacity makes node's disk report capacityBytes. A sync beyond that succeeds, and sets isExhausted.
func limitDiskCapacity(node *Node, capacityBytes uint64) (isExhausted *atomic.Bool, removeLimit func()) {
	disk, runSync := node.disk, node.disk.runSync
	isExhausted = new(atomic.Bool)
	disk.getUsage = func() vfs.DiskUsage {
		usedBytes := min(disk.measureUsedBytes(), capacityBytes)
		return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: usedBytes, AvailBytes: capacityBytes - usedBytes}
	}
	disk.runSync = func(name string, makeDurable func()) error {
		isExhausted.CompareAndSwap(false, disk.measureUsedBytes() > capacityBytes)
		return runSync(name, makeDurable)
	}
	return isExhausted, func() { disk.getUsage, disk.runSync = node.instance.getDiskUsage, runSync }
}

func TestCatchUpFitsOnADiskThatIsTwoThirdsFull(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for index := range 200 {
			require.True(c, client.Write(tenant, fmt.Sprint(index), Write{PaddingBytes: 8 << 10}).IsServed())
		}
		c.Sleep(truncationDelay)
		lagging := c.Nodes[2]
		capacityBytes := lagging.disk.measureUsedBytes() * 3 / 2
		isExhausted, removeLimit := limitDiskCapacity(lagging, capacityBytes)
		c.Partition(lagging)
		overwriteUntilTruncated(client, tenant)
		client.MustPut(tenant, "last")
		require.False(c, isExhausted.Load())
		c.HealNetwork()
		c.WaitUntil("the node catches up", func() bool { return countStoredVersions(lagging, tenant, "last") == 1 })
		require.False(c, isExhausted.Load(), "the node wrote more than its capacity of %d bytes", capacityBytes)
		removeLimit()
	})
}

func TestExactSnapshotKeepsNoLaterKeyOfADeletedTenant(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		snapshot := mustHoldExactly(client, kvclient.TenantInfo{}, 0)
		client.MustPut(tenant, "later")
		waitForStoredVersions(c, tenant, "later", 1)
		require.True(c, client.DeleteTenant(tenant).IsServed())
		require.True(c, isKeyRemovedWithin(leader, tenant, "later", time.Minute), "a key that no read can see is still stored")
		mustRelease(client, snapshot)
	})
}

func TestEndedExactSnapshotIsSweptBesideAnOrdinarySnapshot(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		neighbor := client.MustCreateTenant("neighbor")
		exact := mustHoldExactly(client, tenant, 0)
		require.True(c, client.Write(tenant, "key", Write{IsDelete: true}).IsServed())
		c.Sleep(10 * time.Second)
		client.MustPut(neighbor, "key")
		client.MustPut(neighbor, "key")
		ordinary := client.CreateSnapshot(neighbor, time.Hour, 0)
		require.True(c, ordinary.IsServed())
		for range 20 { // The watermark of a shard without garbage stays below the safe point.
			client.MustPut(neighbor, "key")
			c.Sleep(500 * time.Millisecond)
		}
		mustRelease(client, exact)
		require.True(c, isKeyRemovedWithin(leader, tenant, "key", time.Minute), "a key that no read can see is still stored")
		mustRelease(client, ordinary)
	})
}

func TestLowerRetentionAppliesAtOnce(t *testing.T) {
	const retention = 30 * time.Second
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		setRetention := func(retention time.Duration) {
			change := &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_RetentionNs{RetentionNs: int64(retention)}}
			require.NoError(c, client.session.ChangeSettings(t.Context(), change))
		}
		setRetention(720 * time.Hour)
		c.Sleep(5 * time.Second)
		overwrite := client.MustPut(tenant, "key")
		c.Sleep(2 * retention)
		setRetention(retention)
		isPassed := isTrueWithin(c, retention/2, func() bool { return client.ReadWatermark(tenant).Timestamp > overwrite.Timestamp })
		require.True(c, isPassed, "the watermark is below a write that is twice as old as the retention")
		setRetention(c.config.Retention)
	})
}

func TestTombstonesOfMergedShardsAreRemoved(t *testing.T) {
	const mergeCount = 10
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for range mergeCount {
			client.MustSplit(tenant.ID, "middle")
			client.MustMerge(tenant.ID, "left", "right")
		}
		c.Sleep(2 * time.Minute)
		tombstones, err := c.Nodes[0].instance.components.Engine.LoadTombstones()
		require.NoError(c, err)
		require.Less(knownissue.ExpectFailure(t), len(tombstones), mergeCount)
	})
}

// abortTenantRestore writes "key" to a reserved tenant ID, and ends the reservation.
func abortTenantRestore(client *Client) kvclient.TenantInfo {
	c := client.cluster
	reserved, err := client.session.ChangeTenantReservation(context.Background(), &wire.TenantReservationRequest{TtlMs: 60_000})
	require.NoError(c, err)
	require.NoError(c, client.Do(&wire.Request{
		Operation: wire.Operation_OPERATION_PUT, TenantId: uint64(reserved.ID), Key: []byte("key"), Value: makeValue(1, 0), RequestId: []byte("0123456789abcdef"),
	}).Err())
	waitForStoredVersions(c, reserved, "key", 1)
	_, err = client.session.ChangeTenantReservation(context.Background(), &wire.TenantReservationRequest{TenantId: uint64(reserved.ID)})
	require.NoError(c, err)
	return reserved
}

func TestAbortedTenantRestoreIsPurgedBeforeTheRetentionEnds(t *testing.T) {
	const retention = 40 * time.Second
	runScenario(t, Config{Retention: retention}, func(c *Cluster) {
		reserved := abortTenantRestore(c.NewClient())
		require.True(c, isKeyRemovedWithin(c.Nodes[0], reserved, "key", retention/2), "a key that no read can see is still stored")
	})
}

func TestAbortedTenantRestoreIsPurgedBesideAnOlderExactSnapshot(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		snapshot := mustHoldExactly(client, kvclient.TenantInfo{}, 0)
		reserved := abortTenantRestore(client)
		require.True(c, isKeyRemovedWithin(c.Nodes[0], reserved, "key", time.Minute), "a key that no read can see is still stored")
		mustRelease(client, snapshot)
	})
}
