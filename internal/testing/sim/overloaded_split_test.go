package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestSplitDoesNotWaitBehindTheWritesOfItsShard(t *testing.T) {
	const writerCount = 300
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		descriptor, _ := c.Locate(tenant.ID, "key")
		for _, node := range c.Nodes {
			node.SyncDelay = 40 * time.Millisecond
		}
		var lastReturn time.Duration
		for index := range writerCount {
			c.Go(func() {
				client.clone().Write(tenant, fmt.Sprint("key", index), Write{PaddingBytes: 64 << 10})
				lastReturn = c.now
			})
		}
		c.Sleep(200 * time.Millisecond)
		startedAt := c.now
		client.Timeout = time.Second
		require.NoError(c, client.Split(descriptor, keyspace.MakeKey(tenant.ID, []byte("z"))))
		c.Sleep(wire.DefaultTimeout)
		require.Greater(c, lastReturn-startedAt, 2*client.Timeout, "the queue of writes was too short for the test")
	})
}
