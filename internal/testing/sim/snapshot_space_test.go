package sim

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestSnapshotThatDoesNotFitLeavesHalfOfTheReserve(t *testing.T) {
	// The reserve is a quarter of totalBytes. The node starts with 1 MiB above it, and misses 6 MiB.
	const totalBytes, initialBytes, valueCount = 16 << 20, 5 << 20, 48
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		waitForStoredVersions(c, tenant, "key", 1)
		lagging := c.Nodes[2]
		c.Partition(lagging)
		for index := range valueCount {
			require.True(c, client.Write(tenant, fmt.Sprint(index), Write{PaddingBytes: 128 << 10}).IsServed())
		}
		client.MustPut(tenant, "last")
		overwriteUntilTruncated(client, tenant)
		disk := lagging.disk
		capacityBytes := disk.measureUsedBytes() + initialBytes
		var lowestBytes atomic.Uint64
		lowestBytes.Store(initialBytes)
		disk.getUsage = func() vfs.DiskUsage {
			availableBytes := capacityBytes - min(disk.measureUsedBytes(), capacityBytes)
			lowestBytes.Store(min(lowestBytes.Load(), availableBytes))
			return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes - availableBytes, AvailBytes: availableBytes}
		}
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		require.Less(c, lowestBytes.Load(), uint64(totalBytes/4), "no snapshot has reached the reserve")
		require.Greater(c, lowestBytes.Load(), uint64(totalBytes/32), "the snapshot has exceeded half of the reserve by more than a chunk")
		require.Equal(c, 1, countStoredVersions(lagging, tenant, "key"), "the node has lost its older copy")
		disk.getUsage = lagging.instance.getDiskUsage
		require.True(c, isTrueWithin(c, time.Minute, func() bool { return countStoredVersions(lagging, tenant, "last") == 1 }), "the node has not caught up")
	})
}

func TestSnapshotOfAMergedShardSurvivesENOSPC(t *testing.T) {
	config := makeTruncatingConfig(3)
	config.MaxBatchedImportBytes = 1 << 20
	runScenario(t, config, func(c *Cluster) {
		f := newMergeFixture(c)
		f.mergeWithoutLaggingNode()
		c.Sleep(truncationDelay)
		instance := f.lagging.instance
		instance.failsNextStagingSync.Store(true)
		c.HealNetwork()
		c.WaitUntil("the node absorbs the right shard, or stops", func() bool { return !f.lagging.IsOpen() || f.hasAbsorbed(f.lagging) })
		require.False(c, instance.failsNextStagingSync.Load(), "no table was staged")
		require.True(c, f.lagging.IsOpen(), "the node has stopped")
		f.readFromLaggingNode()
	})
}
