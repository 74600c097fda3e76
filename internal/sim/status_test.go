package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestIdleShardsAreNotReportedAsLagging(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, _, _ := createTenantWithKey(c)
		for range 30 {
			c.Sleep(time.Second)
			status, err := client.session.Status(context.Background())
			require.NoError(c, err)
			require.NotContains(c, status.Health.WatermarkCause, "lags")
		}
	})
}

func TestNewNodeReportsNoNegativeHeadroom(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, ShardCount: 1}, func(c *Cluster) {
		client := c.NewClient()
		for range 30 {
			status, err := client.session.Status(context.Background())
			require.NoError(c, err)
			for _, node := range status.Nodes {
				require.GreaterOrEqual(c, node.Health.GetCeilingHeadroomMs(), int64(0), "node %d", node.Node.Id)
			}
			c.Sleep(100 * time.Millisecond)
		}
	})
}
