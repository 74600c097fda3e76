package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/clusterversion"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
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

func TestSnapshotSurvivesALinkThatBecomesSlow(t *testing.T) {
	const mebibyteCount = 40
	for name, test := range map[string]struct {
		duration    time.Duration
		senderIndex int
	}{
		"beyond the receiver's shortest timeout": {15 * time.Second, 0},
		"beyond the sender's":                    {50 * time.Second, 0},
		"beyond that of a delegation":            {50 * time.Second, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
				tenant := missLargeShard(c, mebibyteCount)
				sender := c.Nodes[test.senderIndex]
				saturateNodes(c.Nodes[:test.senderIndex]...)
				startDistantCopy(c, 100*time.Millisecond)
				c.WaitUntil("the window has grown", func() bool { return countSnapshotBytes(sender) > 16<<20 })
				link := c.GetLink(sender, c.Nodes[2])
				link.CallByteTime = time.Second / (200 << 10)
				c.Sleep(test.duration - 4*time.Second)
				link.Delay += 2 * time.Second // A full link also delays heartbeats, so the sender briefly counts as dead.
				c.Sleep(2 * time.Second)
				link.Delay -= 2 * time.Second
				c.Sleep(2 * time.Second)
				require.Zero(c, countStoredVersions(c.Nodes[2], tenant, "last"), "the transfer has ended too early")
				link.CallByteTime = 0
				waitForStoredVersions(c, tenant, "last", 1)
				require.EqualValues(c, mebibyteCount, (countSnapshotBytes(c.Nodes[0])+countSnapshotBytes(c.Nodes[1]))>>20)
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

func TestSmallSnapshotsDoNotWaitBetweenFlushesBeforeTheUpgrade(t *testing.T) {
	const shardCount = 80
	config := makeTruncatingConfig(3)
	config.ShardCount, config.InitialVersion, config.MaxBatchedImportBytes = shardCount, clusterversion.Extended, 1<<20
	runScenario(t, config, func(c *Cluster) {
		c.WaitUntilSettled()
		emptied := c.Nodes[2]
		require.False(c, emptied.instance.core.GetVersionGate().IsActive(clusterversion.Guarded))
		emptied.WipeDisk()
		emptied.Start()
		waitForSnapshots := func(count uint64) {
			c.WaitUntil("the snapshots are installed", func() bool {
				return emptied.IsOpen() && emptied.instance.components.Store.Stats().SnapshotsInstalled >= count
			})
		}
		waitForSnapshots(1)
		startedAt := c.now
		waitForSnapshots(shardCount)
		// With the longest interval of 512 ms, two senders would complete 16 snapshots a second at most.
		require.Less(c, c.now-startedAt, shardCount*time.Second/20)
	})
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

func TestDelegatedSnapshotEndsWithItsLearner(t *testing.T) {
	const mebibyteCount = 16
	runScenario(t, makeTruncatingConfig(6), func(c *Cluster) {
		f := newSettledFixture(c)
		for index := range 4 * mebibyteCount {
			require.True(c, f.client.Write(f.tenant, fmt.Sprint("key", index), Write{PaddingBytes: 256 << 10}).IsServed())
		}
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		f.leader.FlushEngine()
		saturateNodes(f.leader)
		learner := f.findSpare(f.lagging)
		for _, node := range c.Nodes {
			c.GetLink(node, learner).CallByteTime = time.Second / (2 << 20)
		}
		countFollowerBytes := func() uint64 { return countSnapshotBytes(f.lagging) + countSnapshotBytes(f.acknowledging) }
		descriptor, _ := c.Locate(f.tenant.ID, "right")
		require.NoError(c, f.client.ChangeReplicas(descriptor, learner.id, f.lagging.id))
		c.WaitUntil("a follower sends", func() bool { return countFollowerBytes() > 2<<20 })
		f.client.MustChange(f.tenant.ID, "right", func(current *wire.Descriptor) bool { return current.FindByNode(learner.id) == nil },
			func(current *wire.Descriptor) error { return f.client.ChangeReplicas(current, 0, learner.id) })
		c.Sleep(15 * time.Second)
		require.Less(c, countFollowerBytes(), uint64(mebibyteCount/2<<20))
	})
}
