package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// createLimitedTenant returns an idle tenant with a limit of rate. Another node leads each of keys.
func createLimitedTenant(c *Cluster, rate float64) (client *Client, tenant kvclient.TenantInfo, keys []string) {
	client = c.NewClient()
	tenant, keys = client.MustCreateTenant("a"), []string{"a", "b", "c"}
	for index, key := range keys {
		client.MustSplit(tenant.ID, key)
		client.MustLead(tenant.ID, key, c.Nodes[index])
	}
	c.Sleep(10 * time.Second)
	setTenantLimit(client, tenant, rate)
	c.Sleep(10 * time.Second)
	return client, tenant, keys
}

func TestRateLimitAdmitsBurstsBelowItOnOneNode(t *testing.T) {
	const rate, burstLength, burstCount = 50, 40, 5
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, keys := createLimitedTenant(c, rate)
		admittedCount := 0
		for range burstCount {
			for range burstLength {
				if client.Write(tenant, keys[0], Write{}).IsServed() {
					admittedCount++
				}
			}
			c.Sleep(5 * time.Second)
		}
		require.Equal(c, burstCount*burstLength, admittedCount)
		setTenantLimit(client, tenant, 0)
	})
}

func TestRateLimitHoldsWhenLoadStartsOnSeveralNodes(t *testing.T) {
	const rate = 50
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, keys := createLimitedTenant(c, rate)
		admittedCount, deadline := 0, c.now+time.Second
		for _, key := range keys {
			c.Go(func() {
				for writer := client.clone(); c.now < deadline; c.Sleep(5 * time.Millisecond) {
					if writer.Write(tenant, key, Write{}).IsServed() && c.now < deadline {
						admittedCount++
					}
				}
			})
		}
		c.Sleep(10 * time.Second)
		require.LessOrEqual(knownissue.ExpectFailure(t), admittedCount, 2*rate, "puts in one second, at a limit of %d and a burst of as many", rate)
		setTenantLimit(client, tenant, 0)
	})
}
