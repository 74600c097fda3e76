package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each put fills an entry, so four entries in flight would need five round trips.
func TestShardCommitsTwentyFullEntriesInOneLongRoundTrip(t *testing.T) {
	const putCount, linkDelay = 20, 50 * time.Millisecond
	runScenario(t, Config{SegmentBytes: 8 << 20}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		for index := range c.links {
			c.links[index].Delay = linkDelay
		}
		c.Sleep(3 * time.Second)
		client.MustPut(tenant, "key")
		startedAt, servedCount := c.now, 0
		var finishedAt time.Duration
		for index := range putCount {
			writer := client.clone()
			c.Go(func() {
				require.True(c, writer.Write(tenant, fmt.Sprint("key-", index), Write{PaddingBytes: 128 << 10}).IsServed())
				servedCount, finishedAt = servedCount+1, c.now
			})
		}
		c.WaitUntil("all puts are served", func() bool { return servedCount == putCount })
		require.Less(c, finishedAt-startedAt, 3*2*linkDelay)
	})
}
