package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/replica/store"
	"github.com/driftproof/driftproof/internal/wire"
)

// startNodes lets each node join before the next starts.
func startNodes(c *Cluster, nodes []*Node) {
	for _, node := range nodes {
		node.Start()
		c.WaitUntil("the node has joined", node.IsOpen)
	}
}

func TestGrowthSurvivesTheLossOfANewDisk(t *testing.T) {
	runScenario(t, Config{StartsWithOneNode: true, ShardCount: 2}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "key")
		// The catalog's first copy is delivered, and its second one takes long.
		var firstTarget *Node
		for _, node := range c.Nodes[1:] {
			node.DropsSnapshot = func(descriptor *wire.Descriptor) bool {
				if descriptor.ID() == keyspace.CatalogShard && firstTarget == nil {
					firstTarget = node
				}
				return descriptor.ID() == keyspace.CatalogShard && firstTarget != node
			}
		}
		startNodes(c, c.Nodes)
		c.WaitUntil("the catalog has three members", func() bool {
			descriptor, _ := c.Locate(keyspace.CatalogTenant, "")
			return len(descriptor.Replicas) == 3
		})
		firstTarget.WipeDisk()
		c.Sleep(time.Second)
		client.MustCreateTenant("b")
	})
}

func TestCatalogGrowsFromThreeVotersToFiveInOneChange(t *testing.T) {
	runScenario(t, Config{StartsWithOneNode: true, NodeCount: 5}, func(c *Cluster) {
		late := c.Nodes[3:]
		startNodes(c, c.Nodes[:3])
		c.NewClient().waitUntilReplicated()
		late[1].DropsSnapshot = func(*wire.Descriptor) bool { return true }
		startNodes(c, late)
		c.Sleep(10 * time.Second)
		descriptor, _ := c.Locate(keyspace.CatalogTenant, "")
		require.Equal(c, 3, len(descriptor.Replicas)-len(descriptor.ListLearners()), "one zone has half of four voters")
	})
}

func TestSoleVoterServesAfterARebootDuringGrowth(t *testing.T) {
	runScenario(t, Config{StartsWithOneNode: true}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		client.MustPut(tenant, "key")
		for _, node := range c.Nodes {
			node.DropsSnapshot = func(*wire.Descriptor) bool { return true }
		}
		startNodes(c, c.Nodes)
		c.Sleep(5 * time.Second)
		c.Nodes[0].CutPower(1)
		c.Nodes[2].Kill()
		c.Nodes[0].Start()
		require.False(c, isWritableWithin(client, tenant, "key", 5*time.Second), "the silent node may have become a voter")
		c.Nodes[2].Start()
		require.True(c, isWritableWithin(client, tenant, "key", 10*time.Second))
	})
}

func TestCopyFromDuringTheGrowthDoesNotServeAlone(t *testing.T) {
	runScenario(t, Config{StartsWithOneNode: true}, func(c *Cluster) {
		client, first := c.NewClient(), c.Nodes[0]
		tenant := client.MustCreateTenant("a")
		startNodes(c, c.Nodes)
		image, id := first.CopyDisk(), first.id
		c.WaitUntilSettled()
		client.MustPut(tenant, "key")
		first.RestoreDisk(image, true)
		first.Start()
		c.WaitUntil("the node has a new ID", func() bool {
			require.False(c, first.id == id && slices.ContainsFunc(first.ListReplicas(), func(replica store.ReplicaStatus) bool { return replica.IsLeader }))
			return first.id != id
		})
	})
}
