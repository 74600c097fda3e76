package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// retainingConfig makes a leader keep the whole backlog of these tests in its log.
var retainingConfig = Config{SegmentBytes: 16 << 20}

// isolateFollower returns a node that misses the following writes of tenant, whose leader is c.Nodes[0].
func isolateFollower(c *Cluster) (client *Client, tenant kvclient.TenantInfo, lagging *Node) {
	client, tenant, _ = createTenantWithKey(c)
	client.MustLead(tenant.ID, "key", c.Nodes[0])
	waitForStoredVersions(c, tenant, "key", 1)
	c.Partition(c.Nodes[2])
	return client, tenant, c.Nodes[2]
}

func putValues(client *Client, tenant kvclient.TenantInfo, totalBytes int) {
	const valueBytes = 64 << 10
	for index := range totalBytes / valueBytes {
		require.True(client.cluster, client.Write(tenant, fmt.Sprint(index), Write{PaddingBytes: valueBytes}).IsServed())
	}
}

// reportFreeSpace makes node's disk report a constant state, and returns once the node has sampled that.
func reportFreeSpace(node *Node, availableBytes, reserveBytes uint64) (restore func()) {
	node.disk.getUsage = func() vfs.DiskUsage { return vfs.DiskUsage{TotalBytes: 4 * reserveBytes, AvailBytes: availableBytes} }
	node.cluster.Sleep(time.Second)
	return func() { node.disk.getUsage = node.instance.getDiskUsage }
}

func TestLogBacklogDoesNotExhaustTheDisk(t *testing.T) {
	const freeBytes = 4 << 20
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		capacityBytes := lagging.disk.measureUsedBytes() + freeBytes
		isExhausted, removeLimit := limitDiskCapacity(lagging, capacityBytes)
		putValues(client, tenant, 2*freeBytes)
		require.False(c, isExhausted.Load())
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		require.Zero(c, lagging.instance.components.Store.Stats().SnapshotsInstalled)
		require.False(c, isExhausted.Load(), "the node wrote more than its capacity of %d bytes", capacityBytes)

		require.True(c, client.DeleteTenant(tenant).IsServed())
		require.True(c, isKeyRemovedWithin(lagging, tenant, "key", time.Minute), "the deletion that follows the backlog does not reach the node")
		require.False(c, isExhausted.Load(), "the node wrote more than its capacity of %d bytes", capacityBytes)
		removeLimit()
	})
}

func TestFullFollowerTakesABacklogOfDeletes(t *testing.T) {
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		for index := range 40 {
			require.True(c, client.Write(tenant, fmt.Sprint(strings.Repeat("k", 4000), index), Write{IsDelete: true}).IsServed())
		}
		require.True(c, client.Write(tenant, "key", Write{IsDelete: true}).IsServed())
		defer reportFreeSpace(lagging, 400<<10, 1<<20)()
		c.HealNetwork()
		require.True(c, isKeyRemovedWithin(lagging, tenant, "key", time.Minute))
		require.Zero(c, lagging.instance.components.Store.Stats().SnapshotsInstalled)
	})
}

func TestFullFollowerTakesTheBacklogThatBlocksDeletes(t *testing.T) {
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		putValues(client, tenant, 2<<20)
		defer reportFreeSpace(lagging, 4<<20, 9<<20)() // Neither a snapshot nor an ordinary backlog fits.
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		c.Nodes[1].Kill()
		waitForDeleteCommit(client, tenant)
	})
}

func TestShardAcceptsPutsBesideOneFullFollower(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		c.Nodes[2].SetDiskFull(true)
		c.Sleep(10 * time.Second)
		require.True(c, client.Write(tenant, "key", Write{IsDelete: true}).IsServed())
		result := client.Write(tenant, "key", Write{})
		require.Contains(c, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_DISK_FULL}, result.Code)
		require.True(c, result.IsServed(), "a put is refused although two of three replicas have space")
	})
}

func waitForDeleteCommit(client *Client, tenant kvclient.TenantInfo) {
	client.cluster.WaitUntil("a delete commits", func() bool { return client.Write(tenant, "key", Write{IsDelete: true}).IsServed() })
}

func TestFullFollowerTakesABlockingBacklogThatEndsInDeletes(t *testing.T) {
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		putValues(client, tenant, 2<<20)
		for index := range 200 {
			require.True(c, client.Write(tenant, fmt.Sprint("absent", index), Write{IsDelete: true}).IsServed())
		}
		defer reportFreeSpace(lagging, 4<<20, 13<<20)() // No snapshot fits.
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		c.Nodes[1].Kill()
		waitForDeleteCommit(client, tenant)
	})
}

func TestFullFollowerTakesTheBacklogOfALeaderThatReachesNoOtherVoter(t *testing.T) {
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		putValues(client, tenant, 2<<20)
		defer reportFreeSpace(lagging, 4<<20, 13<<20)() // No snapshot fits.
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		c.GetLink(c.Nodes[0], c.Nodes[1]).IsCut, c.GetLink(c.Nodes[1], c.Nodes[0]).IsCut = true, true
		waitForDeleteCommit(client, tenant)
	})
}

// The backlog has more puts than the follower has space, and the majority needs that follower.
func TestNeededFollowerTakesASnapshotInPlaceOfABacklogThatDoesNotFit(t *testing.T) {
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		require.True(c, client.Write(tenant, "large", Write{PaddingBytes: 3 << 20}).IsServed())
		require.True(c, client.Write(tenant, "large", Write{IsDelete: true}).IsServed())
		require.True(c, isKeyRemovedWithin(c.Nodes[0], tenant, "large", 2*time.Minute))
		defer reportFreeSpace(lagging, 3<<20, 10<<20)()
		c.HealNetwork()
		c.Sleep(2 * time.Second)
		c.Nodes[1].Kill()
		isCommitted := isTrueWithin(c, 6*time.Second, func() bool { return client.Write(tenant, "key", Write{IsDelete: true}).IsServed() })
		require.True(c, isCommitted, "no delete commits although a snapshot would fit")
	})
}

func TestLeaderBacksOffFromANeededFollowerWithoutSpace(t *testing.T) {
	const valueBytes = 1 << 20
	runScenario(t, retainingConfig, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		require.True(c, client.Write(tenant, "large", Write{PaddingBytes: valueBytes}).IsServed())
		defer reportFreeSpace(lagging, 1<<20, 10<<20)() // Neither the entry nor a snapshot fits.
		c.HealNetwork()
		c.Nodes[1].Kill()
		c.Sleep(time.Minute)
		// The first attempts are 1, 1, 2, 4, 8 and 16 s apart, and the series starts again once the follower is needed.
		require.Less(c, c.GetLink(c.Nodes[0], lagging).SentBytes, 13*valueBytes)
	})
}

func TestFullFollowerTakesTheSnapshotThatBlocksDeletes(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		putValues(client, tenant, 2<<20)
		c.Sleep(30 * time.Second)                       // The other nodes truncate their logs.
		defer reportFreeSpace(lagging, 6<<20, 10<<20)() // A snapshot that enlarges the shard fits only if it blocks commits.
		c.HealNetwork()
		c.Sleep(5 * time.Second)
		require.Zero(c, countStoredVersions(lagging, tenant, "0"))
		c.Nodes[0].Kill()
		c.Sleep(12 * time.Second) // The delay of 20 s after the refused snapshot has not passed.
		require.Positive(c, countStoredVersions(lagging, tenant, "0"), "the node has not installed the snapshot")
		waitForDeleteCommit(client, tenant)
	})
}
