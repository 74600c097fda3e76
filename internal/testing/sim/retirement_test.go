package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// The request to add a replica reaches the leader after the node has confirmed that it is empty.
func TestLeavingNodeReceivesNoReplica(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		leaving := f.findSpare(f.lagging)
		_, err := f.client.session.SetNodeMode(t.Context(), leaving.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		f.waitForStep("the node confirms that it is empty", func() bool { return leaving.instance.components.Store.GetVacatedVersion() != 0 })
		// Without reports, the controller neither removes the learner nor stops the node.
		for _, node := range c.Nodes {
			for _, other := range listOthers(c, node) {
				c.GetLink(node, other).DropsCalls = other != leaving
			}
		}
		require.NoError(c, f.client.ChangeReplicas(f.original, leaving.id, f.lagging.id))
		for deadline := c.now + 2*time.Second; c.now < deadline; c.Sleep(time.Millisecond) {
			require.Empty(c, leaving.ListReplicas(), "a leaving node received a replica")
		}
		leaving.WipeDisk()
	})
}

func TestRestartedNodeServesDuringTheDecommissionOfADeadNode(t *testing.T) {
	runScenario(t, Config{StartsWithOneNode: true, ZoneSizes: []int{1, 1, 2}}, func(c *Cluster) {
		client, failed, restarted, dead := c.NewClient(), c.Nodes[0], c.Nodes[1], c.Nodes[2]
		tenant := client.MustCreateTenant("a")
		startNodes(c, c.Nodes[:3])
		client.waitUntilReplicated()
		startNodes(c, c.Nodes)
		c.Sleep(3 * time.Second)
		dead.Kill()
		_, err := client.session.SetNodeMode(t.Context(), dead.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		c.WaitUntil("the dead node has no replica", func() bool { return client.mustGetStatus().Nodes[dead.id-1].ReplicaCount == 0 })
		failed.Kill()
		restarted.Kill()
		restarted.Start()
		require.True(c, isWritableWithin(client, tenant, "key", 15*time.Second), "two of three voters run")
		dead.WipeDisk()
	})
}

func TestDrainDoesNotCancelADecommission(t *testing.T) {
	runScenarioWithSeeds(t, 1, Config{}, func(c *Cluster) {
		session, id := c.NewClient().session, c.Nodes[2].id
		_, err := session.SetNodeMode(t.Context(), id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		_, err = session.SetNodeMode(t.Context(), id, wire.NodeMode_NODE_MODE_DRAINED.Enum())
		require.ErrorContains(c, err, "is being decommissioned")
		progress, err := session.SetNodeMode(t.Context(), id, nil)
		require.NoError(c, err)
		require.Equal(c, wire.NodeMode_NODE_MODE_DECOMMISSIONED, progress.Mode)
		_, err = session.SetNodeMode(t.Context(), id, wire.NodeMode_NODE_MODE_ACTIVE.Enum())
		require.NoError(c, err)
	})
}

func TestLateAdditionOfARetiredNodeLosesNoWrite(t *testing.T) {
	runScenario(t, Config{NodeCount: 9}, func(c *Cluster) {
		f := newSettledFixture(c)
		retired := f.findSpare(f.lagging)
		// The node still exchanges frames with its peers, but sends no report and so does not learn of its retirement.
		for _, other := range listOthers(c, retired) {
			c.GetLink(retired, other).DropsCalls = true
			// The response to a report would make the leader forget the node's address.
			c.GetLink(other, f.leader).DropsResponses = true
		}
		id := retired.id
		_, err := f.client.session.SetNodeMode(t.Context(), id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
		require.NoError(c, err)
		c.WaitUntil("the node is retired", func() bool {
			return !slices.ContainsFunc(f.client.mustGetStatus().Nodes, func(node *wire.NodeStatus) bool { return node.Node.Id == uint64(id) && !node.Retired })
		})
		// Without reports, the controller does not remove the learner.
		for _, node := range c.Nodes {
			for _, other := range listOthers(c, node) {
				c.GetLink(node, other).DropsCalls = other != retired
			}
		}
		require.NoError(c, f.client.ChangeReplicas(f.original, id, f.lagging.id))
		wasVoter := false
		for range 100 {
			f.client.MustPut(f.tenant, "key")
			c.Sleep(20 * time.Millisecond)
			descriptor, _ := c.Locate(f.tenant.ID, "key")
			wasVoter = wasVoter || descriptor.FindByNode(id).IsVoter()
		}
		require.True(c, wasVoter)
		retired.WipeDisk()
		c.HealNetwork()
		c.WaitUntil("the shard has three voters on other nodes", func() bool {
			descriptor, _ := c.Locate(f.tenant.ID, "key")
			return descriptor.FindByNode(id) == nil && descriptor.IsStable() && len(descriptor.Replicas) == 3
		})
	})
}
