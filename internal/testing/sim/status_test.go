package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestIdleShardsAreNotReportedAsLagging(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, _, _ := createTenantWithKey(c)
		for range 30 {
			c.Sleep(time.Second)
			status, err := client.session.Status(context.Background())
			require.NoError(c, err)
			require.NotContains(c, status.Health.WatermarkCause, "lags")
		}
	})
}

func TestNewNodeReportsNoNegativeHeadroom(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, ShardCount: 1}, func(c *Cluster) {
		client := c.NewClient()
		for range 30 {
			status, err := client.session.Status(context.Background())
			require.NoError(c, err)
			for _, node := range status.Nodes {
				require.GreaterOrEqual(c, node.Health.GetCeilingHeadroomMs(), int64(0), "node %d", node.Node.Id)
			}
			c.Sleep(100 * time.Millisecond)
		}
	})
}

func makeStatusRequest() *wire.ControlRequest {
	return &wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: &wire.GetStatusRequest{}}}
}

func (c *Client) mustGetStatus() *wire.ClusterStatus {
	response, err := c.router.Control(context.Background(), makeStatusRequest())
	require.NoError(c.cluster, err)
	return response.Status
}

func (c *Client) waitUntilReplicated() {
	c.cluster.WaitUntil("the status shows no unavailable or under-replicated shard", func() bool {
		status := c.mustGetStatus()
		return status.UnavailableShardCount+status.UnderReplicatedShardCount == 0
	})
}

func (n *Node) hasCaughtUp() bool { return n.IsOpen() && n.instance.core.CheckCaughtUp() == nil }

func findCatalogFollower(c *Cluster) *Node {
	descriptor, leader := c.Locate(keyspace.CatalogTenant, "")
	return c.listFollowers(descriptor, leader)[0]
}

func TestStatusCountsAnEmptiedNodeAtOnce(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		client.waitUntilReplicated()
		emptied := findCatalogFollower(c)
		emptied.WipeDisk()
		emptied.Start()
		require.EqualValues(c, 2, client.mustGetStatus().UnderReplicatedShardCount)
	})
}

func TestVoterThatLagsAfterAPartitionIsMissing(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		c.Sleep(truncationDelay)
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == f.original.ID() }
		c.HealNetwork()
		c.Sleep(5 * time.Second)
		require.EqualValues(c, 1, f.client.mustGetStatus().UnderReplicatedShardCount)
		_, leader := c.Locate(f.tenant.ID, "right")
		needed := f.acknowledging
		if leader == needed {
			needed = f.leader
		}
		needed.Stop()
		c.Sleep(drainTimeout * 2 / 3)
		require.True(c, needed.IsOpen(), "the node stopped while the shard needed it for a majority")
		f.lagging.DropsSnapshot = nil
	})
}

func TestNodeIsNotReadyWithoutAShardThatSplitOffWhileItWasDown(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		f.lagging.Kill()
		f.client.MustSplit(f.tenant.ID, "middle")
		c.Sleep(truncationDelay)
		right, _ := c.Locate(f.tenant.ID, "right")
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == right.ID() }
		c.HealNetwork()
		f.lagging.Start()
		c.Sleep(15 * time.Second)
		require.Nil(c, f.findDescriptor(f.lagging, "right"))
		require.False(c, f.lagging.hasCaughtUp())
		require.EqualValues(c, 1, f.client.mustGetStatus().UnderReplicatedShardCount)
		f.lagging.DropsSnapshot = nil
		c.WaitUntil("the node is ready", f.lagging.hasCaughtUp)
	})
}

func TestRebootedNodeIsNotReadyWhileItMissesAPeer(t *testing.T) {
	for name, missedCount := range map[string]int{"one peer": 1, "all peers": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				rebooted := findCatalogFollower(c)
				rebooted.CutPower(0)
				for _, peer := range listOthers(c, rebooted)[:missedCount] {
					c.setConnected(rebooted, peer, false)
				}
				rebooted.Start()
				c.Sleep(15 * time.Second)
				require.False(c, rebooted.hasCaughtUp())
				c.HealNetwork()
				c.WaitUntil("the node is ready", rebooted.hasCaughtUp)
			})
		})
	}
}

func TestVoterThatCannotGrantIsMissing(t *testing.T) {
	for name, injectFault := range map[string]func(*Node){
		"stalled disk": func(node *Node) { node.StallDisk(20 * time.Second) },
		"bad clock":    func(node *Node) { node.SetClockOffset(4 * maxClockSkew) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client := c.NewClient()
				client.waitUntilReplicated()
				injectFault(findCatalogFollower(c))
				c.Sleep(5 * time.Second)
				status, metric := client.mustGetStatus(), 0
				require.Zero(c, status.UnavailableShardCount)
				require.EqualValues(c, 2, status.UnderReplicatedShardCount)
				for _, node := range c.Nodes {
					metric += int(node.instance.core.ReadStats().UnderReplicatedCount)
				}
				require.Equal(c, 2, metric)
			})
		})
	}
}

func TestShardWithoutACeilingIsUnavailable(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, ShardCount: 4}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		c.WaitUntilSettled()
		descriptor, leader := c.Locate(tenant.ID, "key")
		for _, follower := range c.listFollowers(descriptor, leader) {
			follower.StallDisk(20 * time.Second)
		}
		c.Sleep(8 * time.Second)
		status := client.mustGetStatus()
		require.Equal(c, wire.HealthState_HEALTH_STATE_UNAVAILABLE, status.Health.State)
		var unavailable []uint64
		for _, shard := range status.Health.UnavailableShards {
			unavailable = append(unavailable, shard.ShardId)
		}
		require.Contains(c, unavailable, descriptor.ShardId)
		require.Negative(c, leader.instance.core.ReadStats().CeilingHeadroom)
	})
}

func TestReplicasOnAHungDiskAreReplaced(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, ShardCount: 4, RepairDelay: 5 * time.Second}, func(c *Cluster) {
		_, tenant, hung := createTenantWithKey(c)
		hung.StallDisk(time.Hour)
		c.WaitUntil("the shard has left the node", func() bool {
			descriptor, _ := c.Locate(tenant.ID, "key")
			return descriptor.FindByNode(hung.ID()) == nil
		})
	})
}

func TestDeposedControllerGivesNoStatusOrShardList(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		c.NewClient().waitUntilReplicated()
		_, deposed := c.Locate(keyspace.CatalogTenant, "")
		resume := deposed.Pause()
		c.Partition(deposed)
		c.Sleep(6 * time.Second)
		answerCount := 0
		resume()
		for _, control := range []*wire.ControlRequest{makeStatusRequest(), {Operation: &wire.ControlRequest_ListShards{ListShards: &wire.ListShardsRequest{}}}} {
			request := &wire.Request{Operation: wire.Operation_OPERATION_CONTROL, TenantId: uint64(keyspace.CatalogTenant), Value: wire.Marshal(control)}
			deposed.instance.core.Submit([]*wire.Request{request}, func(response *wire.Response) {
				if answerCount++; response.Code == wire.Code_CODE_OK {
					c.Errorf("the deposed controller answered %T", control.Operation)
				}
			})
		}
		c.WaitUntil("both requests are answered", func() bool { return answerCount == 2 })
	})
}

func TestStatusCountsFollowersThatCannotReachEachOther(t *testing.T) {
	runScenario(t, Config{ShardCount: 1}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		descriptor, leader := c.Locate(tenant.ID, "key")
		followers := c.listFollowers(descriptor, leader)
		c.setConnected(followers[0], followers[1], false)
		c.Sleep(time.Second)
		status := client.mustGetStatus()
		require.EqualValues(c, 2, status.UnavailableShardCount+status.UnderReplicatedShardCount, "neither shard survives the stop of %s", leader)
		c.HealNetwork()
		client.waitUntilReplicated()
	})
}
