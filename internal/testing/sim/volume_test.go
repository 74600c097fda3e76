package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bootEmpty boots nodes without their volumes, and waits until each has joined under a new ID.
func bootEmpty(c *Cluster, nodes ...*Node) {
	for _, node := range nodes {
		node.UnmountVolume()
		node.Start()
	}
	for _, node := range nodes {
		c.WaitUntil("the empty node joins", node.IsOpen)
	}
}

func TestMajorityReturnsAfterBootingWithoutItsVolumes(t *testing.T) {
	runScenario(t, Config{NodeCount: 5}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		put := client.MustPut(tenant, "key")
		descriptor, _ := c.Locate(tenant.ID, "key")
		nodes := []*Node{c.FindNode(descriptor.Replicas[0].Node()), c.FindNode(descriptor.Replicas[1].Node())}
		bootEmpty(c, nodes...)
		c.Sleep(10 * time.Second)
		require.False(c, client.Get(tenant, "key", Read{}).IsServed())
		for _, node := range nodes {
			node.MountVolume()
			node.Start()
		}
		c.Sleep(10 * time.Second)
		c.WaitUntil("the original replicas serve the write", func() bool { return client.Get(tenant, "key", Read{}).Version == put.Timestamp })
	})
}

func TestDisplacedNodeRejoinsUnderANewIDOnceNoShardListsIt(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node := c.Nodes[2]
		original := node.ID()
		bootEmpty(c, node)
		c.WaitUntilSettled()
		c.Sleep(5 * time.Second)
		node.MountVolume()
		node.Start()
		c.WaitUntil("the node has a new ID", func() bool { return node.ID() != original })
	})
}
