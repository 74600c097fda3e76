package sim

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func setClockOffsets(nodes []*Node, offset time.Duration) {
	for _, node := range nodes {
		node.SetClockOffset(offset)
	}
}

// writeFor puts from new sessions for duration. The history's check of the clock bound verifies the timestamps.
func writeFor(c *Cluster, tenant kvclient.TenantInfo, duration time.Duration) {
	client := c.NewClient()
	client.Timeout = 500 * time.Millisecond
	for end := c.now + duration; c.now < end; c.Sleep(50 * time.Millisecond) {
		client.ResetSession(0)
		client.Write(tenant, "key", Write{})
	}
}

// requireFullService runs each kind of request that carries a timestamp from one shard to another.
func requireFullService(c *Cluster, client *Client, tenant kvclient.TenantInfo) {
	client.MustPut(tenant, "key")
	client.MustPut(tenant, "right")
	c.NewClient().MustPut(kvclient.TenantInfo{Name: tenant.Name}, "right")
	for _, page := range client.Scan(tenant, "", "", Read{}) {
		require.True(c, page.IsServed(), page)
	}
	require.True(c, client.CreateSnapshot(kvclient.TenantInfo{}, time.Second, 0).IsServed())
	require.True(c, client.DeleteTenant(client.MustCreateTenant("deleted")).IsServed())
}

func TestTwoWrongClocksInOneShardStampNoWrite(t *testing.T) {
	runScenario(t, Config{NodeCount: 9, ShardCount: 4}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		descriptor, _ := c.Locate(tenant.ID, "key")
		pair := []*Node{leader, c.listFollowers(descriptor, leader)[0]}
		for _, isRestarted := range []bool{false, true} {
			setClockOffsets(pair, time.Hour)
			if isRestarted {
				c.Partition(pair...)
				for _, node := range pair {
					node.Kill()
					node.Start()
				}
			}
			writeFor(c, tenant, 3*time.Second)
			c.Heal()
			client.MustPut(tenant, "key")
		}
	})
}

func TestIsolatedZoneWithWrongClocksRecordsNoCeiling(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, ShardCount: 4}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for index := range c.config.ZoneCount {
			zone := []*Node{c.Nodes[index], c.Nodes[index+c.config.ZoneCount]}
			c.Partition(zone...)
			c.Sleep(6 * time.Second)
			setClockOffsets(zone, time.Hour)
			c.Sleep(3 * time.Second)
			c.Heal()
			zone[0].Kill()
			zone[0].Start()
			writeFor(c, tenant, 2*time.Second)
		}
		restartAfterPowerLoss(c)
		requireFullService(c, client, tenant)
	})
}

// CommonClockError is zero, so every timestamp must stay near true time.
func TestBriefErrorOfAllClocksReachesNoTimestamp(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				client.MustSplit(tenant.ID, "middle")
				setClockOffsets(c.Nodes, offset)
				writeFor(c, tenant, 3*time.Second)
				client.MustPut(tenant, "key")
				setClockOffsets(c.Nodes, 0)
				correctedAt := c.now
				requireFullService(c, client, tenant)
				require.Less(c, c.now-correctedAt, 5*time.Second)
			})
		})
	}
}

func TestClusterThatIsAheadOfItsClocksStaysUsable(t *testing.T) {
	for name, correct := range map[string]func(*Cluster){
		"while running": func(c *Cluster) { c.Sleep(70 * time.Second) },
		"at a restart":  func(c *Cluster) { restartAfterPowerLoss(c) },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6, CommonClockError: time.Hour}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				client.MustSplit(tenant.ID, "middle")
				setClockOffsets(c.Nodes, time.Hour)
				restartAfterPowerLoss(c)
				ahead := client.MustPut(tenant, "key")
				require.Greater(c, ahead.Timestamp.Sub(c.Now().Timestamp()), 59*time.Minute)
				setClockOffsets(c.Nodes, 0)
				correct(c)
				requireFullService(c, client, tenant)

				forger := c.NewClient()
				forger.ResetSession(client.session.Timestamp().Add(time.Minute))
				require.Equal(c, wire.Code_CODE_FUTURE_TIMESTAMP, forger.Write(tenant, "key", Write{}).Code)
				last := client.MustPut(tenant, "key")
				require.Less(c, last.Timestamp.Sub(c.Now().Timestamp()), time.Hour+2*time.Second)

				c.WaitUntil("the watermark passes the snapshot and the last put", func() bool {
					return client.ReadWatermark(tenant).Timestamp > last.Timestamp
				})
				response, err := client.router.Control(context.Background(),
					&wire.ControlRequest{Operation: &wire.ControlRequest_GetStatus{GetStatus: &wire.GetStatusRequest{}}})
				require.NoError(c, err)
				require.Contains(c, strings.Join(response.Status.Health.Warnings, "\n"), "ahead of the clocks")
			})
		})
	}
}

func TestTimestampsReturnToTheClocks(t *testing.T) {
	const clockError = 8 * time.Second
	runScenario(t, Config{CommonClockError: clockError}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for _, offset := range []time.Duration{clockError, 0} {
			setClockOffsets(c.Nodes, offset)
			restartAfterPowerLoss(c)
			require.Greater(c, client.MustPut(tenant, "key").Timestamp.Sub(c.Now().Timestamp()), clockError/2)
		}
		// An idle client extrapolates the cluster's time at nearly the full rate, and must not wait for its own estimate.
		c.Sleep(4 * clockError)
		put := client.MustPut(tenant, "key")
		require.Less(c, time.Duration(put.Returned-put.Invoked), 100*time.Millisecond)
		c.Sleep(6 * clockError)
		require.Less(c, client.MustPut(tenant, "key").Timestamp.Sub(c.Now().Timestamp()), 100*time.Millisecond, "timestamps stayed ahead of the clocks")
	})
}
