package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/wire"
)

// submitToNode executes one request on node, without a client's retries.
func submitToNode(c *Cluster, node *Node, operation wire.Operation, value wire.Marshaler) (response *wire.Response) {
	request := &wire.Request{Operation: operation, Value: wire.Marshal(value)}
	c.scheduleCallback(&node.instance.process, 0, func() {
		node.instance.core.Submit([]*wire.Request{request}, func(received *wire.Response) { response = received })
	})
	c.WaitUntil("the node answers", func() bool { return response != nil })
	return response
}

func requireNotLost(c *Cluster, named *Node) {
	c.Sleep(time.Second)
	for _, node := range c.Nodes {
		require.False(c, node.IsOpen() && node.instance.core.Membership().IsLost(named.id))
	}
}

func TestOneFailedCallIsNotSilence(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node := c.Nodes[2]
		node.DropsCalls = true
		c.Go(func() {
			c.Sleep(2 * time.Second)
			node.DropsCalls = false
		})
		require.ErrorContains(c, c.NewClient().DeclareLost(node.id), "because it answers")
	})
}

func TestNodeThatSendsHeartbeatsIsNotDeclaredLost(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		node, client := c.Nodes[2], c.NewClient()
		node.DropsCalls = true
		require.ErrorContains(c, client.DeclareLost(node.id), "receives its heartbeats")
		_, err := client.Rebuild(true, node)
		require.ErrorContains(c, err, "receives its heartbeats")
		requireNotLost(c, node)
		node.DropsCalls, node.lostID = false, 0
		// The refused commands have left no reservation that would keep node from counting.
		c.Nodes[1].Kill()
		c.Nodes[1].lostID = c.Nodes[1].id
		require.NoError(c, client.DeclareLost(c.Nodes[1].id))
	})
}

func TestDeclarationDoesNotCountTheNodeOfAReservedOne(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		observer, reserved, killed, client := c.Nodes[0], c.Nodes[1], c.Nodes[2], c.NewClient()
		reservation := &wire.Declaration{Id: 1, LostNodeIds: []uint64{uint64(reserved.id)}}
		require.NoError(c, submitToNode(c, observer, wire.Operation_OPERATION_INSPECT_NODE, &wire.InspectionRequest{Reservation: reservation}).Err())
		killed.Kill()
		require.ErrorContains(c, client.DeclareLost(killed.id), "no majority")
		c.Sleep(time.Minute)
		killed.lostID = killed.id
		require.NoError(c, client.DeclareLost(killed.id))
	})
}

func TestOnlyOneOfTwoConcurrentRebuildsRuns(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		c.Sleep(time.Second)
		request := &wire.RebuildRequest{AcceptDataLoss: true}
		for _, node := range []*Node{f.leader, f.acknowledging} {
			node.Kill()
			request.LostNodeIds, node.lostID = append(request.LostNodeIds, uint64(node.id)), node.id
		}
		first := task.NewGroup(&c.driver)
		first.Go(func() {
			require.NoError(c, submitToNode(c, f.lagging, wire.Operation_OPERATION_REBUILD, request).Err())
		})
		c.Sleep(2 * time.Second)
		require.ErrorContains(c, submitToNode(c, f.findSpare(f.lagging), wire.Operation_OPERATION_REBUILD, request).Err(), "another rebuild is in progress")
		first.Wait()
	})
}

func TestRebuildDoesNotCountADisplacedNode(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		f.acknowledging.Kill()
		f.leader.UnmountVolume()
		f.leader.Start()
		c.WaitUntil("the empty node has joined", f.leader.IsOpen)
		c.Sleep(3 * time.Second)
		_, err := f.client.Rebuild(true, f.acknowledging)
		require.ErrorContains(c, err, "start it, or name it too")
		requireNotLost(c, f.acknowledging)
		f.acknowledging.lostID = 0
	})
}

// missReplacement moves the acknowledging node's replica to the returned node, while the lagging node is cut off.
func (f *splitFixture) missReplacement() (added *Node) {
	f.Sleep(time.Second)
	f.Partition(f.lagging)
	added = f.findSpare(f.acknowledging)
	f.replaceReplica("right", added, f.acknowledging)
	f.WaitUntil("the removed replica is destroyed", func() bool { return f.findDescriptor(f.acknowledging, "right") == nil })
	return added
}

func TestRebuildDoesNotCountADecommissionedNode(t *testing.T) {
	runScenario(t, rebuildConfig, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.missReplacement()
		f.lagging.Kill()
		c.HealNetwork()
		c.Go(func() {
			f.waitForStep("the node is empty", func() bool { return len(f.acknowledging.ListReplicas()) == 0 })
			f.acknowledging.Kill()
		})
		c.WaitUntil("the node is decommissioned", func() bool {
			progress, _ := f.client.session.SetNodeMode(t.Context(), f.acknowledging.id, wire.NodeMode_NODE_MODE_DECOMMISSIONED.Enum())
			return progress.GetComplete()
		})
		f.acknowledging.WipeDisk()
		f.leader.Kill()
		added.Kill()
		f.lagging.Start()
		require.NotEmpty(c, listRebuilt(f.killAndRebuild(f.leader, added), f.original.Span()))
		require.True(c, f.client.Get(f.tenant, "right", Read{}).IsServed())
	})
}
