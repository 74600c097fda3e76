package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
)

func sumConsensusCounters(c *Cluster) (entryCount, electionCount uint64) {
	for _, node := range c.Nodes {
		stats := node.instance.components.Store.Stats()
		entryCount += stats.EntriesProposed
		electionCount += stats.Elections
	}
	return entryCount, electionCount
}

// In virtual time no node misses a heartbeat for lack of CPU, so the bounds hold for every stall.
func TestStallOfAllDisksCostsNoElection(t *testing.T) {
	const shardCount, tenantCount, stallDuration = 400, 16, 2 * time.Second
	runScenario(t, Config{NodeCount: 3, ShardCount: shardCount, GCInterval: 10 * time.Second}, func(c *Cluster) {
		client := c.NewClient()
		var tenants []kvclient.TenantInfo
		for index := range tenantCount {
			tenants = append(tenants, client.MustCreateTenant(fmt.Sprint("tenant-", index)))
		}
		putToAll := func() {
			for _, tenant := range tenants {
				client.MustPut(tenant, "key")
			}
		}
		putToAll()
		c.Sleep(stallDuration)

		entriesBefore, electionsBefore := sumConsensusCounters(c)
		stallAllDisks(c, stallDuration)
		putToAll()
		c.Sleep(stallDuration)
		entriesAfter, electionsAfter := sumConsensusCounters(c)
		require.GreaterOrEqual(c, entriesAfter-entriesBefore, uint64(tenantCount), "the counter includes the puts")
		require.Less(c, entriesAfter-entriesBefore, uint64(shardCount/4))
		require.Equal(c, electionsBefore, electionsAfter)
	})
}
