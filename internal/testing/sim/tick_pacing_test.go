package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func countServingLeaders(nodes []*Node) (count int) {
	for _, node := range nodes {
		for _, replica := range node.ListReplicas() {
			if replica.IsServing {
				count++
			}
		}
	}
	return count
}

// One message for each shard takes longer than any timeout of an election. The shard of a request must not wait for the others.
func TestRestartBehindSlowQueuesCostsOneElectionForEachShard(t *testing.T) {
	const shardCount = 1000
	runScenario(t, Config{NodeCount: 3, ShardCount: shardCount, WorkerCount: 1}, func(c *Cluster) {
		defer c.HealNetwork()
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		for _, node := range c.Nodes {
			node.Kill()
			node.Start()
			for _, peer := range c.Nodes {
				c.GetLink(node, peer).BulkByteTime = 20 * time.Microsecond
			}
		}
		c.WaitUntil("the nodes open", func() bool { return !slices.ContainsFunc(c.Nodes, func(node *Node) bool { return !node.IsOpen() }) })
		put := client.Write(tenant, "key", Write{})
		servingCount := countServingLeaders(c.Nodes)
		c.WaitUntil("all shards serve", func() bool {
			_, electionCount := sumConsensusCounters(c)
			require.LessOrEqual(c, int(electionCount), shardCount*5/4, "the restart caused too many elections")
			return countServingLeaders(c.Nodes) > shardCount
		})
		require.True(c, put.IsServed() && servingCount < shardCount/2, "the put waited for the elections of %d shards", servingCount)
	})
}
