package sim

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/cluster/health"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/replica/lease"
	"github.com/driftproof/driftproof/internal/wire"
)

// measurePuts puts in a closed loop for duration, and returns the longest latency.
func measurePuts(c *Cluster, client *Client, tenant kvclient.TenantInfo, duration time.Duration) (longest time.Duration) {
	for end := c.now + duration; c.now < end; c.Sleep(5 * time.Millisecond) {
		put := client.MustPut(tenant, "key")
		longest = max(longest, time.Duration(put.Returned-put.Invoked))
	}
	return longest
}

func getHealth(node *Node) health.Status { return node.instance.components.Store.Stats().Health }

func countLeaderTransfers(c *Cluster) (count uint64) {
	for _, node := range c.Nodes {
		count += node.instance.components.Store.Stats().LeaderTransfers
	}
	return count
}

// slowdowns each make a node slow for the rest of the script.
var slowdowns = map[health.Cause]func(*Cluster, *Node){
	health.CauseDisk: func(_ *Cluster, node *Node) { node.SyncDelay = 25 * time.Millisecond },
	health.CauseNetwork: func(c *Cluster, node *Node) {
		c.visitCrossingLinks([]*Node{node}, func(out, _ *Link) { out.Delay = 60 * time.Millisecond })
	},
	health.CauseProcess: func(c *Cluster, node *Node) {
		c.Go(func() {
			for ; !c.hasOperator; c.Sleep(300 * time.Millisecond) {
				resume := node.Pause()
				c.Sleep(200 * time.Millisecond)
				resume()
			}
		})
	},
}

func TestSlowNodeTransfersLeadershipAndDoesNotFlap(t *testing.T) {
	for cause, slowDown := range slowdowns {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, Config{ShardCount: 6, MinLease: lease.MinLease}, func(c *Cluster) {
				client, tenant, slow := createTenantWithKey(c)
				measurePuts(c, client, tenant, time.Second)
				slowDown(c, slow)
				measurePuts(c, client, tenant, 2*time.Second)
				transferCount := slow.instance.components.Store.Stats().LeaderTransfers
				require.Less(c, measurePuts(c, client, tenant, 20*time.Second), 20*time.Millisecond)
				require.Equal(c, transferCount, slow.instance.components.Store.Stats().LeaderTransfers)
				require.Equal(c, cause, getHealth(slow).Cause)
				require.False(c, slices.ContainsFunc(listOthers(c, slow), func(node *Node) bool { return getHealth(node).IsDegraded() }))
				c.Heal()
				client.MustLead(tenant.ID, "key", slow)
			})
		})
	}
}

func TestEquallySlowNodesKeepTheirLeaderships(t *testing.T) {
	for cause, slowDown := range slowdowns {
		t.Run(string(cause), func(t *testing.T) {
			runScenario(t, Config{MinLease: lease.MinLease}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				measurePuts(c, client, tenant, 5*time.Second)
				expectedCount := countLeaderTransfers(c)
				for _, node := range c.Nodes {
					slowDown(c, node)
				}
				measurePuts(c, client, tenant, 10*time.Second)
				require.Equal(c, expectedCount, countLeaderTransfers(c))
			})
		})
	}
}

func TestWriteDoesNotWaitForTheLeadersDisk(t *testing.T) {
	runScenario(t, Config{MinLease: lease.MinLease}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		measurePuts(c, client, tenant, time.Second)
		leader.StallDisk(300 * time.Millisecond)
		require.Less(c, measurePuts(c, client, tenant, 200*time.Millisecond), 10*time.Millisecond)
		leader.FlushEngine()
		leader.CutPower(1)
	})
}

// The session spans a shard on the slowest clock, which must not wait for the new leader's floor.
func TestBusyShardFailsOverWithinAShortLease(t *testing.T) {
	runScenario(t, Config{MinLease: lease.MinLease}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		setClockOffsets(c.Nodes, -maxOffset)
		c.Nodes[0].SetClockOffset(maxOffset)
		client.MustSplit(tenant.ID, "middle")
		client.MustLead(tenant.ID, "right", c.Nodes[1])
		client.MustLead(tenant.ID, "key", c.Nodes[0])
		measurePuts(c, client, tenant, time.Second)
		failedAt := c.now
		c.Nodes[0].CutPower(1)
		client.MustPut(tenant, "key")
		client.MustPut(tenant, "right")
		require.Less(c, c.now-failedAt, 200*time.Millisecond)
	})
}

func TestIsolatedBusyLeaderServesNoCurrentReadAfterItsLease(t *testing.T) {
	for _, busyDuration := range []time.Duration{60 * time.Millisecond, time.Second} {
		t.Run(busyDuration.String(), func(t *testing.T) {
			config := slowMaintenanceConfig
			config.MinLease = lease.MinLease
			runScenario(t, config, func(c *Cluster) {
				client, tenant, leader := createTenantWithKey(c)
				leader.SetClockOffset(maxOffset)
				c.Sleep(time.Second)
				measurePuts(c, client, tenant, busyDuration)
				c.Partition(leader)
				leader.SetClockOffset(-maxOffset) // The ceiling now outlasts the lease.
				pollCurrentReads(c, leader, tenant)
			})
		})
	}
}

func TestNodeReachesALeaderAcrossACutLink(t *testing.T) {
	runScenario(t, Config{MinLease: lease.MinLease}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		controller := listOthers(c, leader)[0]
		client.MustLead(keyspace.CatalogTenant, "", controller)
		c.Sleep(time.Second)
		c.setConnected(leader, controller, false)
		client.Timeout = 2 * time.Second
		require.True(c, client.CreateSnapshot(tenant, time.Second, 0).IsServed())
		require.True(c, client.DeleteTenant(tenant).IsServed())
	})
}

func TestNodeThatAnswersNoCallTransfersLeadershipForAsLongAsThatLasts(t *testing.T) {
	runScenario(t, Config{ShardCount: 6, MinLease: lease.MinLease}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		leader.DropsCalls = true
		measurePuts(c, client, tenant, 6*time.Second)
		require.Less(c, measurePuts(c, client, tenant, 30*time.Second), 20*time.Millisecond)
		require.Equal(c, health.CauseUnreachable, getHealth(leader).Cause)
	})
}

func TestNodeThatAnswersNoCallTransfersLeadershipToSlowPeers(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		for _, node := range c.Nodes {
			node.SyncDelay = 120 * time.Millisecond
		}
		c.Sleep(3 * time.Second)
		client.MustLead(tenant.ID, "key", leader)
		leader.DropsCalls = true
		client.Write(tenant, "key", Write{})
		put := client.Write(tenant, "key", Write{})
		require.True(c, put.IsServed(), "the unreachable node still leads: %s", put)
	})
}

func TestRestartedNodeIsNotReadyUntilItHasCaughtUp(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		f := newSplitFixture(c)
		f.lagging.Kill()
		c.Sleep(truncationDelay)
		f.lagging.DropsSnapshot = func(descriptor *wire.Descriptor) bool { return descriptor.ID() == f.original.ID() }
		c.HealNetwork()
		f.lagging.Start()
		c.Sleep(70 * time.Second)
		require.ErrorContains(c, f.lagging.instance.core.CheckCaughtUp(), "catching up")
		response, err := f.client.router.Control(context.Background(),
			&wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: &wire.GetStatusRequest{}}})
		require.NoError(c, err)
		require.Positive(c, response.Status.UnderReplicatedShardCount)
		f.lagging.DropsSnapshot = nil
		c.WaitUntil("the node is ready", func() bool { return f.lagging.instance.core.CheckCaughtUp() == nil })
	})
}

func TestIdleShardFailsOverAtOnceAfterAnObservedCrash(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		c.Sleep(time.Second)
		leader.Crash()
		require.Less(c, measurePuts(c, client, tenant, time.Millisecond), 50*time.Millisecond)
	})
}

func TestLeaderThatOnlyClientsReachReleasesTheirRequests(t *testing.T) {
	runScenario(t, Config{MinLease: lease.MinLease}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		measurePuts(c, client, tenant, time.Second)
		for _, peer := range listOthers(c, leader) {
			c.setConnected(leader, peer, false)
		}
		require.Less(c, measurePuts(c, client, tenant, time.Second), 300*time.Millisecond)
	})
}

func TestNodeBecomesReadyAfterASnapshotOfAShardThatStaysBusy(t *testing.T) {
	runScenario(t, makeTruncatingConfig(3), func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		lagging := listOthers(c, leader)[0]
		lagging.Kill()
		measurePuts(c, client, tenant, truncationDelay)
		lagging.Start()
		measurePuts(c, client, tenant, 5*time.Second)
		require.Positive(c, lagging.instance.components.Store.Stats().SnapshotsInstalled)
		require.NoError(c, lagging.instance.core.CheckCaughtUp())
	})
}

const jitterShardCount = 12

// runEqualStalls calls stall for each node at random times, and passes the number of leader transfers to checkCount.
func runEqualStalls(t *testing.T, stall func(*Cluster, *Node), checkCount func(*Cluster, uint64)) {
	const duration, meanInterval = 90 * time.Second, 5 * time.Second
	runScenarioWithSeeds(t, 1, Config{NodeCount: 6, ShardCount: jitterShardCount}, func(c *Cluster) {
		c.Sleep(10 * time.Second)
		initialCount, end := countLeaderTransfers(c), c.now+duration
		for _, node := range c.Nodes {
			c.Go(func() {
				for ; c.now < end; c.Sleep(time.Duration(c.random.ExpFloat64() * float64(meanInterval))) {
					stall(c, node)
				}
			})
		}
		c.Sleep(duration)
		checkCount(c, countLeaderTransfers(c)-initialCount)
	})
}

func TestEqualJitterOnAllNodesMovesFewLeaderships(t *testing.T) {
	runEqualStalls(t, func(_ *Cluster, node *Node) { node.StallDisk(200 * time.Millisecond) }, func(c *Cluster, transferCount uint64) {
		require.Less(c, transferCount, uint64(jitterShardCount), "no node is slower than another")
	})
}

func TestEqualNetworkJitterMovesFewLeaderships(t *testing.T) {
	const stallDuration = 200 * time.Millisecond
	delayMessages := func(c *Cluster, node *Node) {
		c.visitCrossingLinks([]*Node{node}, func(out, _ *Link) { out.Delay = stallDuration })
		c.Sleep(stallDuration)
		c.visitCrossingLinks([]*Node{node}, func(out, _ *Link) { out.Delay = 0 })
	}
	runEqualStalls(t, delayMessages, func(c *Cluster, transferCount uint64) {
		require.Less(c, transferCount, uint64(jitterShardCount), "no node is slower than another")
	})
}
