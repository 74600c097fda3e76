package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

var errNoMemory = wire.Errorf(wire.Code_CODE_OVERLOADED, "no memory")

func TestWatchWithoutMemoryForItsPollsIsRefused(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		const shardCount, pollBytes = 4, 8 << 10
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		for index := 1; index < shardCount; index++ {
			client.MustSplit(tenant.ID, fmt.Sprint(index))
		}
		watch, limitBytes := client.NewWatch(tenant, kvclient.WatchQuery{Since: client.MustPut(tenant, "key").Timestamp}), int64(2*shardCount*pollBytes)
		watch.ReserveTasks = func(byteCount int64) error {
			if byteCount > limitBytes {
				return errNoMemory
			}
			return nil
		}
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(watch.Run(time.Second)))
		watch.Events, limitBytes = nil, shardCount*pollBytes-1
		require.ErrorIs(c, watch.Run(time.Second), errNoMemory)
		require.Empty(c, watch.Events)
	})
}

func TestLargeValueIsPolledAgainOnlyWithItsMemory(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		const valueBytes = 100 << 10
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		watch := client.NewWatch(tenant, kvclient.WatchQuery{Since: client.MustPut(tenant, "first").Timestamp})
		require.True(c, client.Write(tenant, "large", Write{PaddingBytes: valueBytes}).IsServed())
		countPolledVersions := func() (count uint64) {
			for _, node := range c.Nodes {
				count += node.instance.components.Store.Stats().PolledVersions
			}
			return count
		}
		freedAt := c.now + 10*time.Second
		watch.Reserve = func(byteCount int64) (func(), error) {
			if byteCount > admission.SmallBytes && c.now < freedAt {
				return nil, errNoMemory
			}
			return func() {}, nil
		}
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(watch.Run(15*time.Second)))
		require.Len(c, watch.listEvents(kvclient.EventPut), 1)
		require.EqualValues(c, 2, countPolledVersions())
	})
}
