package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSmallerOfTwoZonesStampsNoWrite(t *testing.T) {
	for _, isCut := range []bool{true, false} {
		t.Run(fmt.Sprint("isCut=", isCut), func(t *testing.T) {
			runScenario(t, Config{NodeCount: 5, ZoneCount: 2, ShardCount: 8}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				zone := []*Node{c.Nodes[1], c.Nodes[3]}
				if isCut {
					c.Partition(zone...)
				}
				setClockOffsets(zone, time.Hour)
				for _, node := range zone {
					node.Kill()
					node.Start()
				}
				writeFor(c, tenant, 3*time.Second)
				c.Heal()
				c.Sleep(6 * time.Second)
				require.Less(c, client.MustPut(tenant, "key").Timestamp.Sub(c.Now().Timestamp()), 5*time.Second)
			})
		})
	}
}

func TestJumpOfOneMonotonicClockMovesNoTimestamp(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, CommonClockError: 8 * time.Second}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for _, offset := range []time.Duration{8 * time.Second, 0} {
			setClockOffsets(c.Nodes, offset)
			restartAfterPowerLoss(c)
			client.MustPut(tenant, "key")
		}
		c.Sleep(100 * time.Second)
		c.Nodes[5].clock.monotonicOrigin += time.Hour
		c.Nodes[5].SetClockOffset(time.Hour)
		c.Sleep(3 * time.Second)
		c.Nodes[5].SetClockOffset(0)
		c.Sleep(3 * time.Second)
		require.Less(c, client.MustPut(tenant, "key").Timestamp.Sub(c.Now().Timestamp()), 5*time.Second)
	})
}

func TestNodeThatStartsDuringAHoldoverJoinsIt(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 3 * time.Second, -3 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, Config{CommonClockError: offset.Abs()}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				client.MustSplit(tenant.ID, "middle")
				setClockOffsets(c.Nodes, offset)
				c.Sleep(time.Second)
				c.Nodes[0].Kill()
				c.Nodes[0].Start()
				c.Sleep(5 * time.Second)
				client.MustLead(tenant.ID, "key", c.Nodes[0])
				client.MustLead(tenant.ID, "right", c.Nodes[1])
				c.Sleep(5 * time.Second)
				for _, key := range []string{"key", "right", "key", "right"} {
					put := client.Write(tenant, key, Write{})
					require.True(c, put.IsServed(), put)
					require.Less(c, time.Duration(put.Returned-put.Invoked), time.Second)
				}
			})
		})
	}
}

func TestRestartServesWhileTheZoneWithHalfOfTheNodesIsDown(t *testing.T) {
	runScenario(t, Config{NodeCount: 4, ShardCount: 8, RepairDelay: time.Hour}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		c.WaitUntilSettled()
		c.Nodes[0].Kill()
		c.Nodes[3].Kill()
		client.MustPut(tenant, "key")
		c.Nodes[1].Kill()
		c.Nodes[1].Start()
		c.Sleep(3 * time.Second)
		client.MustPut(tenant, "key")
	})
}

// With one of three nodes lost, a node that is cut off verifies its own clock.
func TestClockThatOnlyItsOwnNodeVerifiedMovesNoTimestamp(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		wrong, lost := c.Nodes[0], c.Nodes[2]
		lost.Kill()
		lost.lostID = lost.id
		c.waitForSuccess("the node is declared lost", func() error { return client.DeclareLost(lost.id) })
		c.Partition(wrong)
		wrong.SetClockOffset(time.Hour)
		wrong.Kill()
		wrong.Start()
		c.Sleep(8 * time.Second)
		wrong.SetClockOffset(0)
		c.Sleep(2 * time.Second)
		c.HealNetwork()
		c.Sleep(10 * time.Second)
		require.Less(c, client.MustPut(tenant, "key").Timestamp.Sub(c.Now().Timestamp()), 5*time.Second)
	})
}

// Most nodes, with the catalog, adopt a wrong time. The others keep the right one, and serve their shard until the partition heals.
func TestWrongTimeDuringAPartitionShortensNoRetention(t *testing.T) {
	const retention = 30 * time.Second
	runScenarioWithSeeds(t, 1, Config{NodeCount: 9, RepairDelay: time.Hour, Retention: retention, CommonClockError: time.Hour}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		c.WaitUntilSettled()
		descriptor, _ := c.Locate(tenant.ID, "key")
		catalog, _ := c.Locate(keyspace.CatalogTenant, keyspace.CatalogRootKey)
		followers := c.listFollowers(descriptor, leader)
		minority := []*Node{leader, followers[0]}
		if catalog.FindByNode(followers[0].ID()) != nil {
			minority[1] = followers[1]
		}
		majority := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return slices.Contains(minority, node) })
		c.Partition(minority...)
		setClockOffsets(majority, time.Hour)
		c.Sleep(80*time.Second + retention)
		setClockOffsets(majority, 0)
		send := func(operation wire.Operation, at uint64) *wire.Response {
			return c.NewClient().Do(&wire.Request{Operation: operation, TenantId: uint64(tenant.ID), Key: []byte("unrecorded"), At: at})
		}
		put := send(wire.Operation_OPERATION_PUT, 0)
		require.NoError(c, put.Err())
		require.NoError(c, send(wire.Operation_OPERATION_DELETE, 0).Err())
		c.HealNetwork()
		for end := c.now + retention - 5*time.Second; c.now < end; c.Sleep(time.Second) {
			require.NotEqual(c, wire.Code_CODE_BELOW_WATERMARK, send(wire.Operation_OPERATION_GET, put.Timestamp).Code, "a wrong clock started cleanup early")
		}
		client.MustPut(tenant, "key")
	})
}
