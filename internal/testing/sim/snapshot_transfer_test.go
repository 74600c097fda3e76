package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// missLargeShard returns a tenant whose shard has mebibyteCount MiB, and needs a snapshot on the last node. That stays cut off.
func missLargeShard(c *Cluster, mebibyteCount int) kvclient.TenantInfo {
	client, tenant, _ := createTenantWithKey(c)
	waitForStoredVersions(c, tenant, "key", 1)
	client.MustLead(tenant.ID, "key", c.Nodes[0])
	c.Partition(c.Nodes[2])
	for index := range 4 * mebibyteCount {
		require.True(c, client.Write(tenant, fmt.Sprint(index), Write{PaddingBytes: 256 << 10}).IsServed())
	}
	client.MustPut(tenant, "last")
	overwriteUntilTruncated(client, tenant)
	return tenant
}

// startDistantCopy reconnects the last node with a delay, and returns once another has sent it a chunk.
func startDistantCopy(c *Cluster, delay time.Duration) {
	c.HealNetwork()
	for _, node := range c.Nodes[:2] {
		c.GetLink(node, c.Nodes[2]).Delay, c.GetLink(c.Nodes[2], node).Delay = delay, delay
	}
	c.WaitUntil("a chunk is sent", func() bool { return countSnapshotBytes(c.Nodes[0])+countSnapshotBytes(c.Nodes[1]) > 512<<10 })
}

func countSnapshotBytes(node *Node) uint64 {
	return node.instance.components.Store.Stats().SnapshotBytesSent
}

func TestSnapshotHasSeveralChunksInFlight(t *testing.T) {
	const chunkCount, roundTrip = 24, 80 * time.Millisecond
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		tenant := missLargeShard(c, chunkCount)
		startDistantCopy(c, roundTrip/2)
		startedAt := c.now
		waitForStoredVersions(c, tenant, "last", 1)
		require.Less(c, c.now-startedAt, chunkCount/2*roundTrip)
	})
}

func TestSnapshotSurvivesAFaultWithChunksInFlight(t *testing.T) {
	for name, injectFault := range map[string]func(*Cluster){
		"sender":   func(c *Cluster) { c.Nodes[0].CutPower(1); c.Nodes[0].Start() },
		"receiver": func(c *Cluster) { c.Nodes[2].CutPower(1); c.Nodes[2].Start() },
		"link":     func(c *Cluster) { c.Partition(c.Nodes[2]); c.Sleep(50 * time.Millisecond); c.HealNetwork() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
				tenant := missLargeShard(c, 8)
				startDistantCopy(c, 40*time.Millisecond)
				c.WaitUntil("several chunks are sent", func() bool { return countSnapshotBytes(c.Nodes[0]) > 4<<20 })
				require.Zero(c, countStoredVersions(c.Nodes[2], tenant, "last"))
				injectFault(c)
				c.WaitUntil("the nodes are open", func() bool { return c.Nodes[0].IsOpen() && c.Nodes[2].IsOpen() })
				waitForStoredVersions(c, tenant, "last", 1)
			})
		})
	}
}

func TestSmallSnapshotsShareTheirFlushes(t *testing.T) {
	const shardCount = 40
	for _, losesPower := range []bool{false, true} {
		t.Run(fmt.Sprint("power loss ", losesPower), func(t *testing.T) {
			config := makeTruncatingConfig(3)
			config.MaxBatchedImportBytes = 1 << 20
			runScenario(t, config, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				lagging := c.Nodes[2]
				for index := range shardCount {
					client.MustSplit(tenant.ID, fmt.Sprint("shard", index))
				}
				c.Sleep(time.Second)
				c.Partition(lagging)
				for index := range shardCount {
					client.MustPut(tenant, fmt.Sprint("shard", index))
				}
				overwriteUntilTruncated(client, tenant)
				engine := lagging.instance.components.Engine
				flushCount := engine.Metrics().Flush.Count
				c.HealNetwork()
				waitForStoredVersions(c, tenant, "shard20", 1)
				if losesPower {
					lagging.CutPower(1)
					lagging.Start()
					c.WaitUntil("the node is open", lagging.IsOpen)
				} else {
					c.WaitUntil("all shards are installed", func() bool { return lagging.instance.components.Store.Stats().SnapshotsInstalled >= shardCount })
					require.Less(c, engine.Metrics().Flush.Count-flushCount, int64(shardCount/2))
				}
				for index := range shardCount {
					waitForStoredVersions(c, tenant, fmt.Sprint("shard", index), 1)
				}
			})
		})
	}
}

// saturateNodes makes each of nodes act as if requests queued on it, until it restarts.
func saturateNodes(nodes ...*Node) {
	for _, node := range nodes {
		engine := node.instance.components.Engine
		node.instance.afterStep = func() { engine.SetSaturated(true) }
	}
}

func TestFollowerSendsForASaturatedLeader(t *testing.T) {
	const mebibyteCount = 12
	for name, test := range map[string]struct {
		isFollowerSaturated bool
		// injectFault runs during the transfer.
		injectFault                func(*Cluster, kvclient.TenantInfo)
		leaderSends, followerSends bool
	}{
		"idle follower":      {followerSends: true},
		"saturated follower": {isFollowerSaturated: true, leaderSends: true},
		"follower restarts": {leaderSends: true, injectFault: func(c *Cluster, _ kvclient.TenantInfo) {
			c.Nodes[1].CutPower(1)
			c.Sleep(5 * time.Second)
			c.Nodes[1].Start()
			c.WaitUntil("the follower is open", c.Nodes[1].IsOpen)
		}},
		"follower cannot reach the receiver": {leaderSends: true, injectFault: func(c *Cluster, _ kvclient.TenantInfo) {
			c.GetLink(c.Nodes[1], c.Nodes[2]).IsCut, c.GetLink(c.Nodes[2], c.Nodes[1]).IsCut = true, true
		}},
		"follower becomes the leader": {followerSends: true, injectFault: func(c *Cluster, tenant kvclient.TenantInfo) {
			c.NewClient().MustLead(tenant.ID, "key", c.Nodes[1])
			require.Zero(c, countStoredVersions(c.Nodes[2], tenant, "last"), "the transfer has ended too early")
		}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
				tenant := missLargeShard(c, mebibyteCount)
				if saturateNodes(c.Nodes[0]); test.isFollowerSaturated {
					saturateNodes(c.Nodes[1])
				}
				startDistantCopy(c, 100*time.Millisecond)
				if test.injectFault != nil {
					test.injectFault(c, tenant)
				}
				waitForStoredVersions(c, tenant, "last", 1)
				c.NewClient().MustPut(tenant, "later")
				waitForStoredVersions(c, tenant, "later", 1)
				require.Equal(c, test.leaderSends, countSnapshotBytes(c.Nodes[0])>>20 == mebibyteCount, "the leader's bytes")
				require.Equal(c, test.followerSends, countSnapshotBytes(c.Nodes[1])>>20 == mebibyteCount, "the follower's bytes")
			})
		})
	}
}
