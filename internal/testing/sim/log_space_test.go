package sim

import (
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// An idle node logs 40 KiB a second, and has only the first of the three segments that its log normally takes.
func TestIdleLogFitsBelowTheLastFloor(t *testing.T) {
	const totalBytes = 128 << 20
	segmentBytes := diskspace.Usage{TotalBytes: totalBytes}.GetSegmentBytes()
	for name, fullIndexes := range map[string][]int{"all": {0, 1, 2}, "one": {2}} {
		t.Run(name, func(t *testing.T) {
			runScenarioWithSeeds(t, 1, Config{SegmentBytes: int64(segmentBytes), FlushInterval: time.Hour}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				for _, index := range fullIndexes {
					node := c.Nodes[index]
					capacityBytes := node.disk.measureUsedBytes() + segmentBytes/2
					node.disk.getUsage = func() vfs.DiskUsage {
						return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: capacityBytes - min(capacityBytes, node.disk.measureUsedBytes())}
					}
					defer func() { node.disk.getUsage = node.instance.getDiskUsage }()
				}
				for range 90 {
					c.Sleep(time.Second)
					for _, index := range fullIndexes {
						require.NotZero(c, c.Nodes[index].disk.getUsage().AvailBytes, "node %d has exhausted its disk", c.Nodes[index].id)
					}
				}
				// The catalog now needs a full node, which must not have fallen behind.
				c.Partition(c.Nodes[0])
				c.Sleep(10 * time.Second)
				require.True(c, client.DeleteTenant(tenant).IsServed())
				c.HealNetwork()
			})
		})
	}
}

// No Raft snapshot fits on these disks, so the entries that the node has missed must outlast the segments of a smaller log.
func TestSmallerLogKeepsTheEntriesOfAnAbsentPeer(t *testing.T) {
	const reserveBytes = 32 << 20
	config := Config{SegmentBytes: reserveBytes / 16, LogRetention: 20 * time.Second, RepairDelay: time.Hour, GCInterval: 10 * time.Second}
	runScenarioWithSeeds(t, 1, config, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		var restores []func()
		for _, node := range c.Nodes {
			restores = append(restores, reportFreeSpace(node, reserveBytes/16+reserveBytes/32, reserveBytes))
		}
		c.Sleep(time.Minute)
		c.Partition(c.Nodes[2])
		c.Sleep(5 * time.Second)
		require.True(c, client.CreateSnapshot(tenant, time.Second, 0).IsServed())
		c.Sleep(time.Minute)
		c.HealNetwork()
		c.Sleep(15 * time.Second)
		c.Partition(c.Nodes[0])
		c.Sleep(10 * time.Second)
		require.True(c, client.DeleteTenant(tenant).IsServed())
		c.HealNetwork()
		for _, restore := range restores {
			restore()
		}
	})
}

func TestRunningNodeReleasesOnlyItsOwnBallast(t *testing.T) {
	const reserveBytes = 10 << 20
	runScenarioWithSeeds(t, 1, Config{}, func(c *Cluster) {
		node := c.Nodes[2]
		statFile := func(name string) error {
			_, err := node.disk.Stat(dataDirectory + "/" + name)
			return err
		}
		for range 2 {
			reportFreeSpace(node, reserveBytes/2, reserveBytes)
			reportFreeSpace(node, 2*reserveBytes, reserveBytes)
			reportFreeSpace(node, reserveBytes/4, reserveBytes)
			require.NoError(c, statFile("BALLAST.running"))
			restore := reportFreeSpace(node, reserveBytes/32, reserveBytes)
			require.ErrorIs(c, statFile("BALLAST.running"), fs.ErrNotExist)
			require.NoError(c, statFile("BALLAST"))
			restore()
		}
	})
}

func TestFlushAfterAnAbruptFillFitsOnTheDisk(t *testing.T) {
	const totalBytes = 128 << 20
	segmentBytes := diskspace.Usage{TotalBytes: totalBytes}.GetSegmentBytes()
	runScenarioWithSeeds(t, 1, Config{SegmentBytes: int64(segmentBytes), FlushInterval: time.Hour}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		node := c.Nodes[2]
		exhaustsDisk := func() bool {
			capacityBytes := node.disk.measureUsedBytes() + segmentBytes/2
			isExhausted, removeLimit := limitDiskCapacity(node, capacityBytes)
			defer removeLimit()
			node.disk.getUsage = func() vfs.DiskUsage {
				return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: capacityBytes - min(capacityBytes, node.disk.measureUsedBytes())}
			}
			c.Sleep(20 * time.Second)
			return isExhausted.Load()
		}
		require.False(c, exhaustsDisk(), "without unflushed writes")
		c.Sleep(10 * time.Second)
		for index := range 3 * segmentBytes / 1000 {
			require.True(c, client.Write(tenant, fmt.Sprint(index), Write{PaddingBytes: 1000}).IsServed())
		}
		require.False(knownissue.ExpectFailure(t), exhaustsDisk())
	})
}
