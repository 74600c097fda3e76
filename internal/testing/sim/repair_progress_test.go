package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/storage/diskspace"
	"github.com/driftproof/driftproof/internal/wire"
)

// keepWriting runs writers on key until the returned function is called.
func keepWriting(c *Cluster, tenant kvclient.TenantInfo, key string, writerCount int, interval time.Duration) (stop func()) {
	isStopped := false
	for range writerCount {
		c.Go(func() {
			for client := c.NewClient(); !isStopped && !c.monitor.isStopped; c.Sleep(c.drawDuration(0, 2*interval)) {
				client.Write(tenant, key, Write{})
			}
		})
	}
	return func() { isStopped = true }
}

// isReplacedWithin reports whether the shard of key has only voters, and none on node, within timeout.
func isReplacedWithin(c *Cluster, tenant kvclient.TenantInfo, key string, node *Node, timeout time.Duration) bool {
	return isTrueWithin(c, timeout, func() bool {
		descriptor, _ := c.Locate(tenant.ID, key)
		return descriptor.IsStable() && descriptor.FindByNode(node.id) == nil
	})
}

func TestDistantLearnerOfABusyShardIsPromoted(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, RepairDelay: 5 * time.Second}, func(c *Cluster) {
		f := newSettledFixture(c)
		distant := f.findSpare(f.lagging)
		c.visitCrossingLinks([]*Node{distant}, func(out, in *Link) { out.Delay, in.Delay = 150*time.Millisecond, 150*time.Millisecond })
		f.lagging.Kill()
		c.Sleep(4 * time.Second)
		defer keepWriting(c, f.tenant, "right", 2, 5*time.Millisecond)()
		require.True(c, isReplacedWithin(c, f.tenant, "right", f.lagging, 10*time.Second))
	})
}

func countListedReplicas(c *Cluster, node *Node) (count int) {
	for _, route := range c.ListRoutes() {
		if route.Shard.FindByNode(node.id) != nil {
			count++
		}
	}
	return count
}

func isEmptiedWithin(c *Cluster, node *Node, timeout time.Duration) bool {
	return isTrueWithin(c, timeout, func() bool { return len(c.ListRoutes()) > c.config.ShardCount && countListedReplicas(c, node) == 0 })
}

func waitForWarning(c *Cluster, text string) {
	client := c.NewClient()
	c.WaitUntil("the status has the warning "+text, func() bool {
		c.Sleep(time.Second)
		return strings.Contains(strings.Join(client.mustGetStatus().Health.Warnings, "\n"), text)
	})
}

// setNearlyFull leaves the node above its reserve, but without space for a new replica.
func setNearlyFull(node *Node) {
	reserveBytes := diskspace.Usage{TotalBytes: diskBytes}.ReserveBytes()
	node.usedBytes.Store(diskBytes - reserveBytes - reserveBytes/16)
}

func TestRepairEndsBesideACutLinkOfItsTarget(t *testing.T) {
	for name, zoneSize := range map[string]int{"by another target": 3, "by another leader": 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{ZoneSizes: []int{1, 1, zoneSize}, ShardCount: 12, RepairDelay: 5 * time.Second}, func(c *Cluster) {
				dead := c.Nodes[2]
				defer keepWriting(c, c.NewClient().MustCreateTenant("a"), "key", 1, 200*time.Millisecond)()
				c.setConnected(c.Nodes[0], c.Nodes[3], false)
				dead.Kill()
				require.True(c, isEmptiedWithin(c, dead, 45*time.Second))
			})
		})
	}
}

func TestRepairAvoidsANearlyFullNode(t *testing.T) {
	runScenario(t, Config{ZoneSizes: []int{1, 1, 3}, ShardCount: 6, RepairDelay: 5 * time.Second}, func(c *Cluster) {
		setNearlyFull(c.Nodes[3])
		c.Nodes[2].Kill()
		require.True(c, isEmptiedWithin(c, c.Nodes[2], 15*time.Second))
		c.Nodes[3].usedBytes.Store(0)
	})
}

func TestStatusNamesARepairWithoutSpace(t *testing.T) {
	runScenario(t, Config{ZoneSizes: []int{1, 1, 2}, ShardCount: 4, RepairDelay: 5 * time.Second}, func(c *Cluster) {
		setNearlyFull(c.Nodes[3])
		c.Nodes[2].Kill()
		waitForWarning(c, fmt.Sprintf(`replicas of node %d cannot be rebuilt, because no other node of zone "zone-2" has the disk space`, c.Nodes[2].id))
		c.Nodes[3].usedBytes.Store(0)
		require.True(c, isEmptiedWithin(c, c.Nodes[2], 10*time.Second))
	})
}

func TestStatusNamesTheErrorOfAFailingCopy(t *testing.T) {
	runScenario(t, Config{ZoneSizes: []int{1, 1, 2}, ShardCount: 4, RepairDelay: 5 * time.Second}, func(c *Cluster) {
		c.Nodes[3].DropsSnapshot = func(*wire.Descriptor) bool { return true }
		c.Nodes[2].Kill()
		waitForWarning(c, "its copy failed: "+errNoResponse.Error())
	})
}

func TestNodeLeavesBesideACutLink(t *testing.T) {
	for _, mode := range []wire.NodeMode{wire.NodeMode_NODE_MODE_DRAINED, wire.NodeMode_NODE_MODE_DECOMMISSIONED} {
		t.Run(mode.String(), func(t *testing.T) {
			runScenario(t, Config{ZoneSizes: []int{1, 1, 2}, ShardCount: 12}, func(c *Cluster) {
				client, leaving := c.NewClient(), c.Nodes[2]
				client.MustLead(keyspace.CatalogTenant, "", c.Nodes[1])
				c.setConnected(leaving, c.Nodes[0], false)
				leaving.isDecommissioned = true
				progress, err := client.session.SetNodeMode(t.Context(), leaving.id, &mode)
				require.True(c, isTrueWithin(c, 30*time.Second, func() bool {
					require.NoError(c, err)
					progress, err = client.session.SetNodeMode(t.Context(), leaving.id, nil)
					return progress.GetComplete()
				}))
				leaving.WipeDisk()
				leaving.isDecommissioned = false
			})
		})
	}
}

func TestBlockedDrainNamesTheRefusal(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		f := newSettledFixture(c)
		c.observeNodeCall = func(_, _ *Node, request *wire.Request) {
			if request.Operation == wire.Operation_OPERATION_TRANSFER_LEADER && request.ShardId == f.original.ShardId {
				request.AddNodeId = 99 // The leader refuses a node without a replica.
			}
		}
		_, leader := c.Locate(f.tenant.ID, "right")
		f.client.MustLead(keyspace.CatalogTenant, "", listOthers(c, leader)[0])
		_, err := f.client.session.SetNodeMode(t.Context(), leader.id, wire.NodeMode_NODE_MODE_DRAINED.Enum())
		require.NoError(c, err)
		waitForWarning(c, "cannot hand over")
		progress, err := f.client.session.SetNodeMode(t.Context(), leader.id, nil)
		require.NoError(c, err)
		require.Contains(c, progress.Blocker, "cannot hand over")
		c.observeNodeCall = nil
	})
}

// slowDownSnapshots delays the parts that node receives, until the returned function is called.
func slowDownSnapshots(node *Node, bytesPerSecond int) (restore func()) {
	network := &node.instance.network.config
	handler := network.Handler
	network.Handler = slowSnapshotLink{PeerHandler: handler, cluster: node.cluster, bytesPerSecond: bytesPerSecond}
	return func() { network.Handler = handler }
}

func TestStalledReceiverBlocksNoOtherCopy(t *testing.T) {
	runScenario(t, Config{ZoneSizes: []int{1, 1, 3}, ShardCount: 30}, func(c *Cluster) {
		client, sender, replaced, stalled, working := c.NewClient(), c.Nodes[0], c.Nodes[2], c.Nodes[3], c.Nodes[4]
		routes := slices.DeleteFunc(c.ListRoutes()[1:], func(route *wire.Route) bool { return route.Shard.FindByNode(replaced.id) == nil })[:6]
		defer slowDownSnapshots(stalled, 5)()
		for index, target := range []*Node{stalled, stalled, stalled, stalled, stalled, working} {
			route := routes[index]
			start := route.Shard.Span().Start
			client.MustLead(start.Tenant(), string(start.UserKey()), sender)
			require.NoError(c, client.ChangeReplicas(route.Shard, target.id, replaced.id))
			c.Sleep(300 * time.Millisecond)
		}
		require.True(c, isTrueWithin(c, 2*time.Second, func() bool {
			_, isCopied := working.instance.components.Store.GetReplica(routes[len(routes)-1].Shard.ID())
			return isCopied
		}))
	})
}

func TestCopyOutlastsAChangeOfLeader(t *testing.T) {
	const valueBytes, copyDuration = 15 << 10, 8 * time.Second
	runScenario(t, Config{NodeCount: 6, LogRetention: time.Minute, SegmentBytes: 1 << 20}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.lagging)
		require.True(c, f.client.Write(f.tenant, "right-large", Write{PaddingBytes: valueBytes}).IsServed())
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		defer slowDownSnapshots(added, valueBytes/int(copyDuration.Seconds()))()
		defer keepWriting(c, f.tenant, "right", 1, 500*time.Millisecond)()
		require.NoError(c, f.client.ChangeReplicas(f.findDescriptor(f.leader, "right"), added.id, f.lagging.id))
		c.Sleep(copyDuration * 3 / 4)
		f.client.MustLead(f.tenant.ID, "right", f.acknowledging)
		require.True(c, isReplacedWithin(c, f.tenant, "right", f.lagging, copyDuration*3/4), "the copy has started again")
	})
}

// The shard takes far more writes during the copy than a follower keeps in its log otherwise.
func TestCopyOfABusyShardOutlastsAChangeOfLeader(t *testing.T) {
	const valueBytes, copyDuration = 15 << 10, 9 * time.Second
	runScenario(t, Config{NodeCount: 6, SegmentBytes: 64 << 10}, func(c *Cluster) {
		f := newSettledFixture(c)
		added := f.findSpare(f.lagging)
		require.True(c, f.client.Write(f.tenant, "right-large", Write{PaddingBytes: valueBytes}).IsServed())
		f.client.MustLead(f.tenant.ID, "right", f.leader)
		defer slowDownSnapshots(added, valueBytes/int(copyDuration.Seconds()))()
		require.NoError(c, f.client.ChangeReplicas(f.findDescriptor(f.leader, "right"), added.id, f.lagging.id))
		c.Sleep(time.Second)
		for range 40 {
			require.True(c, f.client.Write(f.tenant, "right", Write{PaddingBytes: valueBytes}).IsServed())
		}
		require.NoError(c, f.acknowledging.instance.components.Engine.Flush())
		c.Sleep(copyDuration * 3 / 4)
		f.client.MustLead(f.tenant.ID, "right", f.acknowledging)
		require.True(c, isReplacedWithin(c, f.tenant, "right", f.lagging, copyDuration*3/4), "the copy has started again")
	})
}
