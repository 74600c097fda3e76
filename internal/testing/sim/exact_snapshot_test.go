package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const defaultHoldSeedCount = 24

func TestHoldSeeds(t *testing.T) {
	totals := runSeeds(t, RunHoldSeed, listSeeds(*firstSeed, getSeedCount(defaultHoldSeedCount, 2)))
	if *seedCount > 0 || isQuickRun() {
		return
	}
	for _, name := range []string{"read at a hold below the watermark", "split", "merge", "Raft snapshot installed", "tenant deleted", "version swept"} {
		require.Positive(t, totals[name], "count of %q", name)
	}
}

func mustHoldExactly(client *Client, scope kvclient.TenantInfo, at hlc.Timestamp) *history.Record {
	snapshot := client.CreateExactSnapshot(scope, time.Hour, at)
	require.True(client.cluster, snapshot.IsServed(), "the exact snapshot was refused: %s", snapshot)
	return snapshot
}

func mustRelease(client *Client, snapshot *history.Record) {
	require.True(client.cluster, client.DeleteSnapshot(kvclient.TenantInfo{}, snapshot.SnapshotID).IsServed())
}

// requireReadable leaves the answer to the checker.
func requireReadable(client *Client, tenant kvclient.TenantInfo, read Read) {
	for _, page := range client.Scan(tenant, "", "", read) {
		require.True(client.cluster, page.IsServed(), "the snapshot is not readable: %s", page)
	}
}

// countStoredVersions ignores the watermark.
func countStoredVersions(node *Node, tenant kvclient.TenantInfo, key string) int {
	reader := node.instance.components.Engine.NewReader()
	items, _, err := reader.History(tenant.ID, []byte(key), hlc.Max, 0, 0)
	require.NoError(node.cluster, err)
	require.NoError(node.cluster, reader.Close())
	return len(items)
}

func waitForStoredVersions(c *Cluster, tenant kvclient.TenantInfo, key string, expectedCount int) {
	c.WaitUntil("each node stores only the needed versions", func() bool {
		return !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return countStoredVersions(node, tenant, key) != expectedCount })
	})
}

func TestExactSnapshotHoldsOnlyWhatItSees(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		neighbour := client.MustCreateTenant("neighbour")
		client.MustPut(neighbour, "key")
		client.MustPut(tenant, "deleted")
		snapshot := mustHoldExactly(client, tenant, 0)
		held := snapshot.Timestamp
		for range 10 {
			client.MustPut(tenant, "key")
			client.MustPut(neighbour, "key")
		}
		waitUntilSwept(client, tenant, client.Write(tenant, "deleted", Write{IsDelete: true}))
		c.Sleep(time.Minute) // The shard becomes idle.
		for _, read := range []Read{{At: held}, {At: held, IsReverse: true}, {Since: held}, {}} {
			requireReadable(c.NewClient(), kvclient.TenantInfo{Name: tenant.Name}, read)
		}
		require.Len(c, client.ReadHistory(tenant, "key", Read{At: held})[0].Items, 1)
		require.Len(c, client.ReadHistory(tenant, "key", Read{})[0].Items, 1)
		for _, read := range []Read{{At: held - 1}, {At: held + 1}, {Since: held + 1}, {Since: held, At: held + 1}, {Since: held - 1, At: held}} {
			require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, client.Scan(tenant, "", "", read)[0].Code, "a read that is not held: %+v", read)
		}
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, client.Get(neighbour, "key", Read{At: held}).Code)
		waitForStoredVersions(c, tenant, "key", 2)
		waitForStoredVersions(c, tenant, "deleted", 2)
		waitForStoredVersions(c, neighbour, "key", 1)

		c.Sleep(10 * time.Second)
		mustRelease(client, snapshot)
		c.Sleep(20 * time.Second)
		for _, node := range c.Nodes {
			require.Equal(c, 1, countStoredVersions(node, tenant, "key")+countStoredVersions(node, tenant, "deleted"), "versions outlasted their hold")
		}
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, client.Get(tenant, "key", Read{At: held}).Code)
	})
}

func TestExactSnapshotIsRenewedBelowTheSafePoint(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		first := mustHoldExactly(client, kvclient.TenantInfo{}, 0)
		held := first.Timestamp
		requireRefusal := func(r *history.Record) {
			require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, r.Code, "a snapshot holds more than was kept")
		}
		waitUntilSwept(client, tenant, client.MustPut(tenant, "key"))
		requireRefusal(client.CreateSnapshot(tenant, time.Hour, held))
		second := mustHoldExactly(client, tenant, held)
		mustRelease(client, first)
		waitUntilSwept(client, tenant, client.MustPut(tenant, "key"))
		requireReadable(client, tenant, Read{At: held})
		requireRefusal(client.CreateExactSnapshot(kvclient.TenantInfo{}, time.Hour, held))
		mustRelease(client, second)
		waitForStoredVersions(c, tenant, "key", 1)
		requireRefusal(client.CreateExactSnapshot(tenant, time.Hour, held))
	})
}

func TestHoldSurvivesSplitMergeRestartAndRaftSnapshot(t *testing.T) {
	runSnapshotScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustPut(tenant, "right")
		snapshot := mustHoldExactly(client, tenant, 0)
		overwriteAndRead := func() {
			client.MustPut(tenant, "key")
			waitUntilSwept(client, tenant, client.Write(tenant, "right", Write{IsDelete: true}))
			requireReadable(client, tenant, Read{At: snapshot.Timestamp})
			requireReadable(client, tenant, Read{Since: snapshot.Timestamp})
		}
		overwriteAndRead()
		client.MustSplit(tenant.ID, "middle")
		overwriteAndRead()
		for _, node := range c.Nodes {
			node.FlushEngine()
			c.Sleep(time.Second)
			node.Kill()
			node.Start()
			c.WaitUntilSettled()
		}
		overwriteAndRead()
		client.MustMerge(tenant.ID, "key", "right")
		overwriteAndRead()
		wiped := c.Nodes[2]
		wiped.WipeDisk()
		wiped.Start()
		c.WaitUntilSettled()
		client.MustLead(tenant.ID, "key", wiped)
		requireReadable(client, tenant, Read{At: snapshot.Timestamp})
		mustRelease(client, snapshot)
		waitForStoredVersions(c, tenant, "key", 1)
		waitForStoredVersions(c, tenant, "right", 0)
	})
}

// The left shard has no garbage, so its watermark is below the snapshot and it has no hold until the merge.
func TestMergeAddsTheHoldsThatItsWatermarkPasses(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, busy, _ := createTenantWithKey(c)
		idle := client.MustCreateTenant("idle")
		waitUntilSwept(client, idle, client.MustPut(idle, "key"))
		client.MustSplit(busy.ID, "")
		c.Sleep(10 * time.Second)
		at := c.Now().Timestamp()
		mustHoldExactly(client, idle, at)
		waitUntilSwept(client, busy, client.MustPut(busy, "key"))
		left, leader := c.Locate(idle.ID, "key")
		shards, err := leader.instance.components.Engine.LoadShards()
		require.NoError(c, err)
		require.Equal(c, left.ID(), shards[1].State.Shard.ID())
		require.Less(c, shards[1].State.Watermark, uint64(at))
		require.Empty(c, shards[2].Holds, "the right shard has a hold of another span")
		mergeWithLeftNeighbour(client, busy.ID)
		requireReadable(client, idle, Read{At: at})
	})
}

func TestExactSnapshotDelaysOnlyThePurgeOfTenantsThatItSees(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		snapshot := mustHoldExactly(client, kvclient.TenantInfo{}, 0)
		successor := recreateTenantWithKey(c, tenant)
		require.True(c, client.DeleteTenant(successor).IsServed())
		waitForStoredVersions(c, successor, "key", 0)
		requireReadable(c.NewClient(), kvclient.TenantInfo{Name: tenant.Name}, Read{At: snapshot.Timestamp})
		mustRelease(client, snapshot)
		waitForStoredVersions(c, tenant, "key", 0)
	})
}

func TestFollowerAnswersAtAHoldOnlyWhileTheCatalogConfirmsIt(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		snapshot := mustHoldExactly(client, tenant, 0)
		waitUntilSwept(client, tenant, client.MustPut(tenant, "key"))
		descriptor, leader := c.Locate(tenant.ID, "key")
		follower, read := c.listFollowers(descriptor, leader)[0], Read{At: snapshot.Timestamp, AllowFollower: true}
		require.True(c, client.GetFromNode(follower, tenant, "key", read).IsServed())
		c.Partition(follower)
		c.Sleep(5 * time.Second)
		mustRelease(client, snapshot)
		c.WaitUntil("the leader releases the hold", func() bool {
			return client.Get(tenant, "key", Read{At: read.At}).Code == wire.Code_CODE_BELOW_WATERMARK
		})
		require.False(c, client.GetFromNode(follower, tenant, "key", read).IsServed(), "a follower answered below the watermark")
	})
}

// The outdated safe point holds the cluster, which the shard no longer can, and lacks the tenant's renewal.
func TestOutdatedSafePointChangesNoHold(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		snapshot := mustHoldExactly(client, tenant, 0)
		held := snapshot.Timestamp
		waitUntilSwept(client, tenant, client.MustPut(tenant, "key"))
		outdated := store.ExactHolds{Version: 1, Holds: []*wire.Hold{{TenantId: uint64(keyspace.CatalogTenant), Timestamp: uint64(held)}}}
		for range 100 {
			safePoint := client.ReadWatermark(tenant).SafePoint
			for _, node := range c.Nodes {
				node.instance.components.Store.SetSafePoint(safePoint, nil, outdated)
			}
			c.Sleep(100 * time.Millisecond)
		}
		requireReadable(client, tenant, Read{At: held})
		mustRelease(client, snapshot)
	})
}

func TestRebuiltShardDoesNotEndTheHoldOfItsNeighbour(t *testing.T) {
	for _, intactKey := range []string{"left", "right"} {
		t.Run(intactKey, func(t *testing.T) {
			runScenario(t, rebuildConfig, func(c *Cluster) {
				f := newMergeFixture(c)
				f.replaceReplica(intactKey, f.findSpare(f.acknowledging), f.acknowledging)
				snapshot := mustHoldExactly(f.client, f.tenant, 0)
				waitUntilSwept(f.client, f.tenant, f.client.MustPut(f.tenant, intactKey))
				f.killAndRebuild(f.leader, f.acknowledging)
				c.Heal()
				// The controller would fill each node that a move empties, with a replica of the other shard.
				c.WaitUntilSettled()
				left, _ := c.Locate(f.tenant.ID, "left")
				for _, node := range c.Nodes {
					if left.FindByNode(node.id) == nil {
						_, err := f.client.session.SetNodeMode(t.Context(), node.id, wire.NodeMode_NODE_MODE_DRAINED.Enum())
						require.NoError(c, err)
					}
				}
				administrator := &administrator{swarm: &swarm{Cluster: c}, client: f.client}
				for range 6 {
					c.WaitUntilSettled()
					left, _ := c.Locate(f.tenant.ID, "left")
					right, _ := c.Locate(f.tenant.ID, "right")
					administrator.approachMerge(left, right)
					c.Sleep(3 * time.Second)
				}
				read := f.client.Get(f.tenant, intactKey, Read{At: snapshot.Timestamp})
				require.True(c, read.IsServed(), "the snapshot is not readable: %s", read)
				mustRelease(f.client, snapshot)
				f.client.MustMerge(f.tenant.ID, "left", "right")
			})
		})
	}
}

// Each version of the safe point lists every hold, so keeping one for each would take quadratic space.
func TestHoldsKeepNoVersionOfTheSafePoint(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, node := createTenantWithKey(c)
		c.Sleep(2 * time.Second)
		held := mustHoldExactly(client, tenant, 0).Timestamp
		c.Sleep(20 * time.Second)
		requireReadable(c.NewClient(), kvclient.TenantInfo{Name: tenant.Name}, Read{At: held})
		reader := node.instance.components.Engine.NewReader()
		defer func() { require.NoError(c, reader.Close()) }()
		for _, key := range []string{"safe-point", "samples"} {
			_, isFound, err := reader.Get(keyspace.CatalogTenant, []byte(key), held)
			require.NoError(c, err)
			require.False(c, isFound, "a hold has kept a version of %q", key)
		}
	})
}

func TestDeletedTenantKeepsOnlyWhatItsRemainingSnapshotsSee(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		first := mustHoldExactly(client, kvclient.TenantInfo{}, 0)
		client.MustPut(tenant, "key")
		client.MustPut(tenant, "second")
		second := mustHoldExactly(client, kvclient.TenantInfo{}, 0)
		client.MustPut(tenant, "later")
		waitForStoredVersions(c, tenant, "later", 1)
		require.True(c, client.DeleteTenant(tenant).IsServed())
		waitForStoredVersions(c, tenant, "later", 0)
		byName := kvclient.TenantInfo{Name: tenant.Name}
		requireReadable(client, byName, Read{At: second.Timestamp})

		mustRelease(client, second)
		waitForStoredVersions(c, tenant, "second", 0)
		requireReadable(client, byName, Read{At: first.Timestamp})
		mustRelease(client, first)
		waitForStoredVersions(c, tenant, "key", 0)
	})
}
