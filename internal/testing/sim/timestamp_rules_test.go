package sim

// The scenarios of the *_rules_test.go files each create the state in which one rule is needed.
// Most leave the verdict to the history checker. test/safeguards shows that each fails without its rule.

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// slowMaintenanceConfig delays watermark entries, which would put the high-water mark in the log, and flushes.
var slowMaintenanceConfig = Config{Retention: 20 * time.Second, FlushInterval: time.Hour}

// shortStall is a disk stall that keeps an entry pending, and neither exhausts the ceiling nor causes a leadership transfer.
const shortStall = 200 * time.Millisecond

// createTenantWithKey returns a tenant in which "key" has a value, a client that knows its route, and its leader.
func createTenantWithKey(c *Cluster) (client *Client, tenant kvclient.TenantInfo, leader *Node) {
	client = c.NewClient()
	tenant = client.MustCreateTenant("a")
	client.MustPut(tenant, "key")
	_, leader = c.Locate(tenant.ID, "key")
	return client, tenant, leader
}

// skewClocks makes the clock of fast lead all others by nearly the bound.
func skewClocks(c *Cluster, fast *Node) {
	for _, node := range listOthers(c, fast) {
		node.SetClockOffset(-maxOffset)
	}
	fast.SetClockOffset(maxOffset)
}

// readAtSkewBound reads "key" from leader at almost the highest timestamp that T7 admits without a wait.
func readAtSkewBound(c *Cluster, leader *Node, tenant kvclient.TenantInfo) *history.Record {
	at := leader.clock.Read().Timestamp().Add(maxClockSkew - 10*time.Millisecond)
	return c.NewClient().GetFromNode(leader, tenant, "key", Read{At: at})
}

func stallAllDisks(c *Cluster, duration time.Duration) {
	for _, node := range c.Nodes {
		node.StallDisk(duration)
	}
}

func restartAfterPowerLoss(c *Cluster) {
	for _, node := range c.Nodes {
		node.CutPower(1)
		node.StallDisk(0)
		node.Start()
	}
}

// splitBetweenSkewedLeaders puts "key" in a shard with a fast leader, and "slow" in one with a slow leader.
func splitBetweenSkewedLeaders(c *Cluster) (*Client, kvclient.TenantInfo) {
	client, tenant, _ := createTenantWithKey(c)
	client.MustSplit(tenant.ID, "middle")
	client.MustLead(tenant.ID, "key", c.Nodes[0])
	client.MustLead(tenant.ID, "slow", c.Nodes[1])
	skewClocks(c, c.Nodes[0])
	return client, tenant
}

func TestIsolatedLeaderServesNoReadAboveItsCeiling(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		_, tenant, leader := createTenantWithKey(c)
		skewClocks(c, leader)
		c.Partition(leader)
		readAtSkewBound(c, leader, tenant)
		leader.Kill()
		c.NewClient().MustPut(tenant, "key")
	})
}

func TestWriteIsStampedAboveAnEarlierRead(t *testing.T) {
	for name, transition := range map[string]func(client *Client, tenant kvclient.TenantInfo, leader *Node){
		"same_leader": func(*Client, kvclient.TenantInfo, *Node) {},
		"failover":    func(_ *Client, _ kvclient.TenantInfo, leader *Node) { leader.Kill() },
		"handoff": func(client *Client, tenant kvclient.TenantInfo, leader *Node) {
			client.MustLead(tenant.ID, "key", listOthers(client.cluster, leader)[0])
		},
		"power_loss": func(client *Client, _ kvclient.TenantInfo, leader *Node) {
			leader.SetClockOffset(-maxOffset)
			restartAfterPowerLoss(client.cluster)
		},
		"restart": func(client *Client, _ kvclient.TenantInfo, leader *Node) {
			leader.SetClockOffset(-maxOffset)
			for _, node := range client.cluster.Nodes {
				node.Kill()
				node.Start()
			}
		},
		"split": func(client *Client, tenant kvclient.TenantInfo, _ *Node) { client.MustSplit(tenant.ID, "boundary") },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
				client, tenant, leader := createTenantWithKey(c)
				skewClocks(c, leader)
				require.True(c, readAtSkewBound(c, leader, tenant).IsServed())
				transition(client, tenant, leader)
				c.NewClient().MustPut(tenant, "key")
			})
		})
	}
}

func TestWriteIsStampedAboveAReadThatOnlyAVoterGranted(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		_, tenant, leader := createTenantWithKey(c)
		others := listOthers(c, leader)
		successor, voter := others[0], others[1]
		skewClocks(c, leader)
		cutBothDirections(c, leader, successor)
		require.True(c, readAtSkewBound(c, leader, tenant).IsServed())
		leader.Kill()
		voter.SetClockOffset(-time.Minute) // It votes, but cannot campaign.
		_, elected := c.Locate(tenant.ID, "key")
		require.Same(c, successor, elected)
		voter.SetClockOffset(-maxOffset)
		c.NewClient().MustPut(tenant, "key")
	})
}

func TestReadWaitsForAPendingSplit(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		stallAllDisks(c, shortStall/2)
		descriptor, _ := c.Locate(tenant.ID, "key")
		c.Go(func() { require.NoError(c, client.Split(descriptor, keyspace.MakeKey(tenant.ID, []byte("boundary")))) })
		c.Sleep(shortStall / 10)
		c.NewClient().GetFromNode(leader, tenant, "key", Read{At: c.Now().Add(350 * time.Millisecond).Timestamp()})
		c.Sleep(shortStall / 2)
		c.NewClient().MustPut(tenant, "key")
	})
}

func TestReadWaitsForAPendingWrite(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		stallAllDisks(c, shortStall)
		c.Go(func() { client.MustPut(tenant, "key") })
		c.Sleep(shortStall / 4)
		require.True(c, c.NewClient().GetFromNode(leader, tenant, "key", Read{At: c.Now().Timestamp()}).IsServed())
		c.Sleep(shortStall)
	})
}

func TestSessionTimestampOrdersOperationsAcrossShards(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant := splitBetweenSkewedLeaders(c)
		client.MustPut(tenant, "key")
		client.MustPut(tenant, "slow")
		c.Sleep(10 * time.Millisecond)
		client.MustPut(tenant, "key")
		require.True(c, client.Get(tenant, "slow", Read{}).IsServed())
	})
}

func TestFreshScanIncludesAWriteOnAFasterShard(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant := splitBetweenSkewedLeaders(c)
		client.MustPut(tenant, "key")
		c.Sleep(time.Millisecond)
		client.ResetSession(0)
		require.True(c, client.Scan(tenant, "", "", Read{})[0].IsServed())
	})
}

func TestLeaderWithWrongClockIssuesNoTimestamp(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		leader.SetClockOffset(time.Hour)
		client.MustPut(tenant, "key")
	})
}

func TestFutureReadDoesNotRaiseLaterTimestamps(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		read := c.NewClient().Get(tenant, "key", Read{At: c.Now().Add(time.Hour).Timestamp()})
		client.MustPut(tenant, "key")
		require.Equal(c, wire.Code_CODE_FUTURE_TIMESTAMP, read.Code)
	})
}

// After a long pause a node has no estimate of any peer's clock, so it cannot tell that its own is wrong.
// Its blocked write must not leave a ceiling demand that the peers grant once the clock is corrected.
func TestUnverifiedClockLeavesNoCeilingDemand(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		c.Partition(leader)
		c.Sleep(10 * time.Millisecond) // Frames in flight would be delivered after the pause.
		resume := leader.Pause()
		c.Sleep(7 * time.Second)
		leader.SetClockOffset(time.Hour)
		resume()
		client.Write(tenant, "key", Write{})
		c.Heal()
		c.Sleep(2 * time.Second)
		restartAfterPowerLoss(c)
		client.MustPut(tenant, "key")
	})
}

// A current read may move below a pending write only if that write is recent.
func TestCurrentReadDoesNotMoveBelowAnOldPendingWrite(t *testing.T) {
	const commitDelay = 4 * time.Second
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		c.Sleep(time.Second)
		c.visitCrossingLinks([]*Node{leader}, func(out, _ *Link) { out.BulkDelay = commitDelay })
		c.Go(func() { client.Write(tenant, "key", Write{}) })
		c.Sleep(commitDelay - 500*time.Millisecond)
		require.True(c, c.NewClient().GetFromNode(leader, tenant, "key", Read{}).IsServed())
	})
}
