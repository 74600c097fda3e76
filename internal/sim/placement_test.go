package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/controller"
)

// keyShapes return the key number of the put with index.
var keyShapes = map[string]func(index int) int{
	"increasing keys": func(index int) int { return index },
	"hot range":       func(index int) int { return index * 7919 % 1000 },
	"moving range":    func(index int) int { return index/1500*1000 + index*7919%1000 },
	"hot key":         func(int) int { return 0 },
}

// placementCounts holds totals since the cluster started.
type placementCounts struct{ shardCount, copyCount, handoffCount uint64 }

func countPlacement(c *Cluster) placementCounts {
	counts := placementCounts{shardCount: uint64(len(c.ListRoutes())), handoffCount: countHandoffs(c)}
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
				runScenario(t, Config{NodeCount: 6, ShardCount: 6, Placement: controller.Policy{BusyRate: 20}}, func(c *Cluster) {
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
					// At these rates a leader needs up to 40 s to sample enough keys for a split, and busy nodes need more splits.
					warmUp := time.Minute
					if syncDelay > 0 {
						warmUp *= 2
					}
					initial, settled, final := countPlacement(c), runLoad(warmUp), runLoad(30*time.Second)
					t.Logf("at the start, after the warm-up and at the end: %+v, %+v, %+v", initial, settled, final)
					require.Equal(c, settled, final)
					if syncDelay == 0 {
						require.Equal(c, initial.copyCount, final.copyCount, "no node is at risk")
					}
					if name == "hot range" {
						require.Greater(c, final.handoffCount, initial.handoffCount)
					}
					c.Sleep(time.Second)
				})
			})
		}
	}
}
