package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSmallSnapshotThatExceedsTheFreeSpaceIsNotStaged(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		putValues(client, tenant, 768<<10)
		c.Sleep(30 * time.Second) // The other nodes truncate their logs.
		restoreFreeSpace := reportFreeSpace(lagging, 512<<10, 10<<20)
		c.HealNetwork()
		c.Sleep(5 * time.Second)
		require.Zero(c, countStoredVersions(lagging, tenant, "0"), "the node installed 768 KiB with 512 KiB free")
		restoreFreeSpace()
		c.WaitUntil("the node installs the snapshot", func() bool { return countStoredVersions(lagging, tenant, "0") == 1 })
		require.Positive(c, lagging.instance.components.Store.Stats().SnapshotsInstalled)
	})
}

func TestFullFollowerTakesTheSnapshotOfALeaderThatReachesNoOtherVoter(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, lagging := isolateFollower(c)
		putValues(client, tenant, 2<<20)
		c.Sleep(30 * time.Second)                       // The other nodes truncate their logs.
		defer reportFreeSpace(lagging, 6<<20, 10<<20)() // A snapshot that enlarges the shard fits only if it blocks commits.
		c.HealNetwork()
		c.Sleep(5 * time.Second)
		require.Zero(c, countStoredVersions(lagging, tenant, "0"))
		c.GetLink(c.Nodes[0], c.Nodes[1]).IsCut, c.GetLink(c.Nodes[1], c.Nodes[0]).IsCut = true, true
		isCommitted := isTrueWithin(c, 30*time.Second, func() bool { return client.Write(tenant, "key", Write{IsDelete: true}).IsServed() })
		require.True(c, isCommitted, "no delete commits although the leader reaches the full follower")

		// The same snapshot fits once the follower itself misses a voter.
		c.Nodes[1].Kill()
		waitForDeleteCommit(client, tenant)
	})
}

// isDeletedValueFreed lets a follower miss the deletion of 2 MiB and puts of addedBytes. Its reserve is 10 MiB.
func isDeletedValueFreed(c *Cluster, addedBytes int, freeBytes uint64) bool {
	client, tenant, _ := createTenantWithKey(c)
	client.MustLead(tenant.ID, "key", c.Nodes[0])
	require.True(c, client.Write(tenant, "large", Write{PaddingBytes: 2 << 20}).IsServed())
	waitForStoredVersions(c, tenant, "large", 1)
	lagging := c.Nodes[2]
	lagging.FlushEngine()
	c.Partition(lagging)
	require.True(c, client.Write(tenant, "large", Write{IsDelete: true}).IsServed())
	putValues(client, tenant, addedBytes)
	require.True(c, isKeyRemovedWithin(c.Nodes[0], tenant, "large", 2*time.Minute))
	c.Sleep(30 * time.Second) // The other nodes truncate their logs.
	defer reportFreeSpace(lagging, freeBytes, 10<<20)()
	c.HealNetwork()
	return isKeyRemovedWithin(lagging, tenant, "large", 30*time.Second)
}

func TestFollowerBelowHalfOfItsReserveTakesASnapshotThatFreesSpace(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		require.True(c, isDeletedValueFreed(c, 128<<10, 4<<20), "with 4 MiB free, the node refuses a snapshot that replaces 2 MiB with 128 KiB")
	})
}

func TestFullFollowerFreesDeletesBesidePutsThatDoNotFit(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		require.True(c, isDeletedValueFreed(c, 1920<<10, 900<<10), "with 0.9 MiB free, the node refuses a snapshot that replaces 2 MiB with 1.9 MiB")
	})
}

func TestFullFollowerFreesTheRightHalfOfAMissedSplit(t *testing.T) {
	const keyCount = 64
	// Long keys fill many table blocks, so that the size estimate distinguishes the halves.
	formatKey := func(index int) string { return fmt.Sprint("right", index, strings.Repeat("k", 4000)) }
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		writeRightHalf := func(write Write) {
			for index := range keyCount {
				require.True(c, client.Write(tenant, formatKey(index), write).IsServed())
			}
		}
		lagging, lastKey := c.Nodes[2], formatKey(keyCount-1)
		writeRightHalf(Write{PaddingBytes: 32 << 10})
		waitForStoredVersions(c, tenant, lastKey, 1)
		lagging.FlushEngine()
		c.Partition(lagging)
		writeRightHalf(Write{IsDelete: true})
		putValues(client, tenant, 1<<20)
		require.True(c, isKeyRemovedWithin(c.Nodes[0], tenant, lastKey, 2*time.Minute))
		client.MustSplit(tenant.ID, "r")
		c.Sleep(30 * time.Second) // The other nodes truncate their logs.
		reportFreeSpace(lagging, 4<<20, 10<<20)
		c.HealNetwork()
		require.True(c, isKeyRemovedWithin(lagging, tenant, lastKey, 30*time.Second),
			"the snapshot that frees 2 MiB waits for that of the left half, which adds 1 MiB")

		defer reportFreeSpace(lagging, 9<<20, 10<<20)()
		require.True(c, isKeyRemovedWithin(lagging, tenant, lastKey, time.Minute))
	})
}

func TestDelayedAppendsDoNotExceedTheFreeSpace(t *testing.T) {
	t.Parallel()
	const freeBytes = 4 << 20
	measureWrittenBytes := func(c *Cluster, fault Link) int {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		client.MustPut(tenant, "replicated")
		waitForStoredVersions(c, tenant, "replicated", 1)
		lagging := c.Nodes[2]
		link, initialBytes := c.GetLink(c.Nodes[0], lagging), int(lagging.disk.measureUsedBytes())
		link.IsCut, link.BulkDelay = fault.IsCut, fault.BulkDelay
		putValues(client, tenant, freeBytes*3/2)
		defer reportFreeSpace(lagging, freeBytes, 13<<20)()
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		return int(lagging.disk.measureUsedBytes()) - initialBytes
	}
	t.Run("lost", func(t *testing.T) {
		runScenario(t, Config{}, func(c *Cluster) { require.Less(c, measureWrittenBytes(c, Link{IsCut: true}), freeBytes) })
	})
	t.Run("delayed", func(t *testing.T) {
		runScenario(t, Config{}, func(c *Cluster) {
			require.Less(c, measureWrittenBytes(c, Link{BulkDelay: 5 * time.Second}), freeBytes)
		})
	})
}
