package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSplitRefusesTheIDOfAMergedShard(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustSplit(tenant.ID, "key")
		absorbed, _ := c.Locate(tenant.ID, "key")
		client.MustMerge(tenant.ID, "a", "key")
		c.Sleep(5 * time.Second)
		merged, _ := c.Locate(tenant.ID, "key")
		request := &wire.Request{Operation: wire.Operation_OPERATION_SPLIT, OtherShardId: absorbed.ShardId}
		require.ErrorContains(c, client.changeShard(merged, keyspace.MakeKey(tenant.ID, []byte("key")), request), "other_shard_id")
		client.MustPut(tenant, "key")
	})
}
