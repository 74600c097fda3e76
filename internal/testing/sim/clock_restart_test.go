package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWrongClockAloneInItsZoneBlocksNoWrite(t *testing.T) {
	runScenario(t, Config{NodeCount: 3, ZoneCount: 2}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustLead(tenant.ID, "key", c.Nodes[1])
		c.Nodes[1].SetClockOffset(time.Hour)
		c.Sleep(10 * time.Second)
		put := client.Write(tenant, "key", Write{})
		require.True(c, put.IsServed(), put)
	})
}

func TestRestartDuringABriefErrorOfAllClocksKeepsFullService(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 3 * time.Second, -3 * time.Second} {
		t.Run(offset.String(), func(t *testing.T) {
			runScenario(t, Config{NodeCount: 6, CommonClockError: offset.Abs()}, func(c *Cluster) {
				client, tenant, leader := createTenantWithKey(c)
				client.MustSplit(tenant.ID, "middle")
				setClockOffsets(c.Nodes, offset)
				leader.Kill()
				leader.Start()
				writeFor(c, tenant, 3*time.Second)
				setClockOffsets(c.Nodes, 0)
				correctedAt := c.now
				requireFullService(c, client, tenant)
				require.Less(c, c.now-correctedAt, 5*time.Second)
			})
		})
	}
}

func TestSlowLinkMovesNoTimestampBeyondTheBound(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		c.visitCrossingLinks(listOthers(c, leader)[:1], func(out, _ *Link) { out.Delay = 2500 * time.Millisecond })
		c.Sleep(8 * time.Second)
		c.HealNetwork()
		leader.Kill()
		require.Less(c, client.MustPut(tenant, "key").Timestamp.Sub(c.Now().Timestamp()), maxClockSkew+time.Second, "the slow link moved a timestamp beyond the bound")
	})
}
