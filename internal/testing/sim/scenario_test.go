package sim

import (
	"flag"
	"hash/crc32"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// runScenario runs script under several schedules, or under those that -seed and -seeds select.
func runScenario(t *testing.T, config Config, script func(*Cluster)) {
	runScenarioWithSeeds(t, getSeedCount(3, 1), config, script)
}

// runSnapshotScenario is runScenario once with every Raft snapshot ingested as tables, and once with each installed as a batch.
func runSnapshotScenario(t *testing.T, config Config, script func(*Cluster)) {
	t.Parallel()
	runWithLimit := func(name string, limit int64) {
		config := config
		config.MaxBatchedImportBytes = limit
		t.Run(name, func(t *testing.T) { runScenario(t, config, script) })
	}
	runWithLimit("tables", 1)
	runWithLimit("batches", 1<<20)
}

func runScenarioWithSeeds(t *testing.T, count uint64, config Config, script func(*Cluster)) {
	if hasRaceDetector() {
		t.Skip("the random seeds check for races with Pebble")
	}
	if testing.Short() && flag.Lookup("test.run").Value.String() == "" && crc32.ChecksumIEEE([]byte(t.Name()))%4 != 0 {
		t.Skip("-short without -run selects a quarter of the scenarios")
	}
	t.Parallel()
	for _, seed := range listSeeds(*firstSeed, count) {
		config.Seed, config.Trace = seed, getTraceOutput()
		require.NoError(t, runWithBothInstallations(config, script).Err, "seed %d", seed)
	}
}

func listOthers(c *Cluster, excluded *Node) []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node == excluded })
}

func TestPausedLeaderServesNothingAfterItsSuccessor(t *testing.T) {
	runScenario(t, Config{HasClockErrors: true}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "key")
		_, leader := c.Locate(tenant.ID, "key")
		resume := leader.Pause()
		c.Sleep(3 * time.Second)
		client.MustPut(tenant, "key")
		c.Partition(leader)
		resume()
		require.False(c, c.NewClient().GetFromNode(leader, tenant, "key", Read{}).IsServed())
	})
}

func TestTimestampsRiseAfterCleanupPowerLossAndClockStep(t *testing.T) {
	const step = 5 * time.Second
	runScenario(t, Config{CommonClockError: step}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "key")
		deletion := client.Write(tenant, "key", Write{IsDelete: true})
		c.WaitUntil("the watermark passes the delete", func() bool { return client.ReadWatermark(tenant).Timestamp > deletion.Timestamp })
		c.Sleep(time.Second)
		for _, node := range c.Nodes {
			node.CutPower(1)
			node.SetClockOffset(-step)
			node.Start()
		}
		client.ResetSession(0)
		var put *history.Record
		c.WaitUntil("a put succeeds", func() bool {
			put = client.Write(tenant, "key", Write{})
			return put.IsServed()
		})
		require.Greater(c, put.Timestamp, deletion.Timestamp)
	})
}

func TestMergeKeepsTheReadPromiseOfTheFasterLeader(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		slow, fast := c.Nodes[0], c.Nodes[1]
		slow.SetClockOffset(-maxOffset)
		fast.SetClockOffset(maxOffset)
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustSplit(tenant.ID, "middle")
		client.MustLead(tenant.ID, "left", slow)
		client.MustLead(tenant.ID, "right", fast)
		read := client.Get(tenant, "right", Read{At: c.Now().Add(maxOffset + maxClockSkew/2).Timestamp()})
		require.True(c, read.IsServed())
		client.MustMerge(tenant.ID, "left", "right")
		require.Greater(c, c.NewClient().MustPut(tenant, "right").Timestamp, read.Timestamp)
	})
}

func TestPowerLossRightAfterSnapshotOverSplitsAndMerges(t *testing.T) {
	runScenario(t, Config{SegmentBytes: 16 << 10, FlushInterval: time.Second}, func(c *Cluster) {
		client, lagging := c.NewClient(), c.Nodes[2]
		tenant := client.MustCreateTenant("a")
		client.MustSplit(tenant.ID, "m")
		client.MustPut(tenant, "x")
		client.MustMerge(tenant.ID, "a", "x")
		c.Partition(lagging)
		client.MustSplit(tenant.ID, "g")
		for range 50 {
			client.MustPut(tenant, "a")
			client.MustPut(tenant, "x")
			c.Sleep(100 * time.Millisecond)
		}
		c.HealNetwork()
		for range 3 {
			lagging.CutPowerAfterFlush(1)
			c.WaitUntil("the power is cut", func() bool { return !lagging.IsOpen() })
			lagging.Start()
			c.WaitUntil("the node restarts", lagging.IsOpen)
		}
		client.MustLead(tenant.ID, "x", lagging)
		require.Len(c, client.Scan(tenant, "x", "", Read{})[0].Items, 1)
	})
}

func TestDamagedDiskCannotOutvoteAnAcknowledgedWrite(t *testing.T) {
	for name, damage := range map[string]func(*Node, DiskImage){
		"wiped":     func(node *Node, _ DiskImage) { node.WipeDisk() },
		"file copy": func(node *Node, image DiskImage) { node.RestoreDisk(image, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client := c.NewClient()
				tenant := client.MustCreateTenant("a")
				_, leader := c.Locate(tenant.ID, "key")
				others := listOthers(c, leader)
				damaged, lagging := others[0], others[1]
				image := damaged.CopyDisk()
				c.Partition(lagging)
				client.MustPut(tenant, "key")
				c.Sleep(time.Second)
				damage(damaged, image)
				leader.Kill()
				c.HealNetwork()
				damaged.Start()
				require.Equal(c, wire.Code_CODE_UNAVAILABLE, client.Get(tenant, "key", Read{}).Code)
			})
		})
	}
}

func TestRetryAfterSplitAndRestartTakesEffectOnce(t *testing.T) {
	runScenario(t, Config{Retention: 10 * time.Second}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant := client.MustCreateTenant("a")
		var original uint64
		var overwrite *history.Record
		client.Timeout = 10 * time.Second
		client.InterceptResponse = func(_ *wire.Request, response *wire.Response) bool {
			if original != 0 || response.Code != wire.Code_CODE_OK || response.Timestamp == 0 {
				return true
			}
			original, overwrite = response.Timestamp, other.MustPut(tenant, "right")
			other.MustSplit(tenant.ID, "middle")
			for _, node := range c.Nodes {
				node.CutPower(1)
				node.Start()
			}
			return false
		}
		require.EqualValues(c, original, client.MustPut(tenant, "right").Timestamp)
		require.Equal(c, overwrite.Timestamp, other.Get(tenant, "right", Read{}).Version)
		require.Len(c, other.ReadHistory(tenant, "right", Read{})[0].Items, 2)
	})
}

// No node can detect a rollback of all disks together, so the checks must report the lost write.
func TestLossBeyondThePromisesIsReported(t *testing.T) {
	t.Parallel()
	result := RunScript(Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		var images []DiskImage
		for _, node := range c.Nodes {
			images = append(images, node.CopyDisk())
		}
		client.MustPut(tenant, "key")
		for index, node := range c.Nodes {
			node.RestoreDisk(images[index], false)
			node.lostID = 0
		}
	})
	require.ErrorContains(t, result.Err, "durability violated")
}
