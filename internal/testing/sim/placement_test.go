package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/cluster/placement"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// keyShapes return the key number of the put with index.
var keyShapes = map[string]func(index int) int{
	"increasing keys": func(index int) int { return index },
	"hot range":       func(index int) int { return index * 7919 % 1000 },
	"moving range":    func(index int) int { return index/1500*1000 + index*7919%1000 },
	"hot key":         func(int) int { return 0 },
}

// placementCounts holds totals since the cluster started.
type placementCounts struct{ shardCount, copyCount, transferCount uint64 }

func countPlacement(c *Cluster) placementCounts {
	counts := placementCounts{shardCount: uint64(len(c.ListRoutes())), transferCount: countLeaderTransfers(c)}
	for _, node := range c.Nodes {
		counts.copyCount += node.instance.components.Store.Stats().SnapshotsInstalled
	}
	return counts
}

func TestPlacementSettles(t *testing.T) {
	const putInterval = 80 * time.Millisecond
	for name, selectKey := range keyShapes {
		// Slow syncs on all nodes make those with writes count as busy.
		for syncDelay, writerCount := range map[time.Duration]int{0: 8, 25 * time.Millisecond: 24} {
			if syncDelay > 0 && name != "hot range" { // No other shape keeps three nodes busy with a steady load.
				continue
			}
			t.Run(fmt.Sprint(name, ", syncs delayed by ", syncDelay), func(t *testing.T) {
				runScenario(t, Config{NodeCount: 6, ShardCount: 6, Placement: placement.Policy{BusyRate: 20}}, func(c *Cluster) {
					tenant, putCount := c.NewClient().MustCreateTenant("a"), 0
					for _, node := range c.Nodes {
						node.SyncDelay = syncDelay
					}
					runLoad := func(duration time.Duration) placementCounts {
						end := c.now + duration
						for range writerCount {
							c.Go(func() {
								for client := c.NewClient(); c.now < end; c.Sleep(putInterval - 2*syncDelay) {
									putCount++
									client.MustPut(tenant, fmt.Sprintf("%06d", selectKey(putCount)))
								}
							})
						}
						c.Sleep(duration)
						return countPlacement(c)
					}
					// A minute outlasts the sampling and the confirmation of a split key, and four jumps of the moving range.
					initial := countPlacement(c)
					previous, final := initial, runLoad(time.Minute)
					for minuteCount := 1; final != previous; minuteCount++ {
						require.Less(c, minuteCount, 6, "no minute without an action; the last went from %+v to %+v", previous, final)
						previous, final = final, runLoad(time.Minute)
					}
					t.Logf("from %+v to %+v in %v", initial, final, c.now)
					require.Less(c, int(final.shardCount-initial.shardCount), 2*len(c.Nodes), "two parts for each node suffice")
					if syncDelay == 0 {
						require.Equal(c, initial.copyCount, final.copyCount, "no node is at risk")
					}
					if name == "hot range" {
						require.Greater(c, final.transferCount, initial.transferCount)
					}
					c.Sleep(time.Second)
				})
			})
		}
	}
}

func TestBurstsMoveNoLeadership(t *testing.T) {
	const shardCount, burstCount, writerCount = 9, 18, 16
	runScenario(t, Config{NodeCount: 3, ShardCount: shardCount, Placement: placement.Policy{BusyRate: 20}}, func(c *Cluster) {
		var tenants []kvclient.TenantInfo
		for index := range shardCount {
			tenants = append(tenants, c.NewClient().MustCreateTenant(fmt.Sprint("tenant-", index)))
		}
		c.Sleep(10 * time.Second)
		initial := countPlacement(c)
		for burstIndex := range burstCount {
			end := c.now + time.Second
			for writerIndex := range writerCount {
				c.Go(func() {
					for client := c.NewClient(); c.now < end; c.Sleep(80 * time.Millisecond) {
						client.MustPut(tenants[(burstIndex+writerIndex%2*4)%shardCount], "key")
					}
				})
			}
			c.Sleep(5 * time.Second)
		}
		require.Equal(c, initial, countPlacement(c))
	})
}

// A tenth of the puts append a key, and the others go to the 1,000 newest. Slow syncs make every node with writes count as busy.
// The share depends on the schedule, and misses the limit in about a third of them. So the seeds are judged together.
func TestDriftingRangeSpreadsWithinTenSeconds(t *testing.T) {
	if testing.Short() || hasRaceDetector() {
		t.Skip("it runs many seeds")
	}
	t.Parallel()
	const seedCount, maxShare = 20, 0.75
	var shares []float64
	meanShare := 0.0
	for seed := range uint64(seedCount) {
		shares = append(shares, measureDriftingShare(t, seed+1))
		meanShare += shares[seed] / seedCount
	}
	require.Less(t, meanShare, maxShare, "%v", shares)
	require.Less(knownissue.ExpectFailure(t), slices.Max(shares), maxShare, "%v", shares)
}

// measureDriftingShare returns the share of a drifting range's puts that its first nodes lead after 10 s.
func measureDriftingShare(t *testing.T, seed uint64) (share float64) {
	const writerCount, windowKeyCount = 48, 1000
	result := RunScript(Config{Seed: seed, NodeCount: 6, ShardCount: 6, Placement: placement.Policy{BusyRate: 20}}, func(c *Cluster) {
		tenant, putCount := c.NewClient().MustCreateTenant("a"), 0
		for _, node := range c.Nodes {
			node.SyncDelay = 25 * time.Millisecond
		}
		c.Sleep(10 * time.Second)
		initial, end := countPlacement(c), c.now+15*time.Second
		descriptor, _ := c.Locate(tenant.ID, "0")
		for range writerCount {
			c.Go(func() {
				for client := c.NewClient(); c.now < end; c.Sleep(30 * time.Millisecond) {
					putCount++
					client.MustPut(tenant, fmt.Sprintf("%06d", putCount/10+putCount*7919%windowKeyCount))
				}
			})
		}
		countFirstNodesWrites := func() (count int) {
			for _, node := range c.Nodes {
				if descriptor.FindByNode(node.ID()) != nil {
					count += int(node.instance.components.Store.Stats().WriteLatency.Count)
				}
			}
			return count
		}
		c.Sleep(10 * time.Second)
		previousWriteCount, previousPutCount := countFirstNodesWrites(), putCount
		c.Sleep(6 * time.Second)
		share = float64(countFirstNodesWrites()-previousWriteCount) / float64(putCount-previousPutCount)
		require.Less(c, int(countPlacement(c).shardCount-initial.shardCount), 4*len(c.Nodes))
	})
	require.NoError(t, result.Err, "seed %d", seed)
	return share
}
