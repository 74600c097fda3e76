package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRefusedReadIsNeverAnsweredLater(t *testing.T) {
	for name, interrupt := range map[string]func(*Cluster){"no fault": func(*Cluster) {}, "power loss": restartAfterPowerLoss} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				c.Sleep(15 * time.Second)
				read := Read{At: c.Now().Timestamp()}
				c.Sleep(time.Minute)
				stallAllDisks(c, shortStall)
				require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, client.Get(tenant, "key", read).Code)
				interrupt(c)
				for range 100 {
					require.False(c, client.Get(tenant, "key", read).IsServed(), "a refused read was answered")
					c.Sleep(5 * time.Millisecond)
				}
			})
		})
	}
}

func TestLaggingFollowerAnswersNoLongerHistoryThanItsLeader(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustPut(tenant, "key")
		last := client.MustPut(tenant, "key")
		require.True(c, client.CreateExactSnapshot(tenant, time.Hour, last.Timestamp).IsServed())
		descriptor, leader := c.Locate(tenant.ID, "key")
		_, controller := c.Locate(keyspace.CatalogTenant, "")
		followers := listOthers(c, leader)
		follower := followers[0]
		if follower == controller {
			follower = followers[1]
		}
		readHistory := func() *wire.Response {
			response, err := clientCaller{client}.Call(context.Background(), follower.address, &wire.Request{
				Operation: wire.Operation_OPERATION_HISTORY, ShardId: descriptor.ShardId, TenantId: uint64(tenant.ID), Key: []byte("key"),
				At: uint64(last.Timestamp), AllowFollower: true, TimeoutMs: 1000,
			})
			require.NoError(c, err)
			return response
		}
		c.WaitUntil("the follower lists every version", func() bool { return len(readHistory().Items) > 1 })

		follower.StallDisk(time.Hour)
		waitUntilSwept(client, tenant, last)
		require.Len(c, client.ReadHistory(tenant, "key", Read{At: last.Timestamp})[0].Items, 1)
		require.True(c, client.GetFromNode(follower, tenant, "key", Read{At: last.Timestamp, AllowFollower: true}).IsServed())
		require.LessOrEqual(c, len(readHistory().Items), 1, "the follower listed versions below the watermark")
	})
}
