package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// writeLimit is a fault or a limit that stops the writes of a tenant.
type writeLimit struct {
	name string
	// refusals are the codes that a write may get. It may instead have an unknown outcome if mayBeUnknown is set.
	refusals     []wire.Code
	mayBeUnknown bool
	apply        func(c *Cluster, client *Client, tenant kvclient.TenantInfo)
}

var allWriteLimits = []writeLimit{
	{"full disks", []wire.Code{wire.Code_CODE_DISK_FULL}, false, func(c *Cluster, _ *Client, _ kvclient.TenantInfo) {
		for _, node := range c.Nodes {
			node.SetDiskFull(true)
		}
	}},
	{"stored bytes", []wire.Code{wire.Code_CODE_LIMIT_EXCEEDED}, false, func(_ *Cluster, client *Client, tenant kvclient.TenantInfo) {
		client.Write(tenant, lowGroup, Write{PaddingBytes: 3 * quotaValueBytes})
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(2 * quotaValueBytes))})
	}},
	{"stalled disks", []wire.Code{wire.Code_CODE_CEILING_EXHAUSTED, wire.Code_CODE_UNAVAILABLE}, true, func(c *Cluster, _ *Client, _ kvclient.TenantInfo) {
		for _, node := range c.Nodes {
			node.StallDisk(time.Hour)
		}
	}},
	{"no quorum", []wire.Code{wire.Code_CODE_UNAVAILABLE}, false, func(c *Cluster, _ *Client, _ kvclient.TenantInfo) {
		c.Partition(c.Nodes[0])
		c.Partition(c.Nodes[1])
	}},
}

// The read-back shows the checker that no refused write was applied.
func TestEveryKindOfWriteMeetsEveryLimit(t *testing.T) {
	t.Parallel()
	for _, limit := range allWriteLimits {
		t.Run(limit.name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client := c.NewClient()
				tenant := createSplitTenant(client)
				limit.apply(c, client, tenant)
				c.Sleep(10 * time.Second)
				for _, kind := range allWriteKinds {
					if _, result := kind.writeNewKey(client, tenant, Write{}); !limit.mayBeUnknown || result.Code != wire.Code_CODE_OUTCOME_UNKNOWN {
						require.Contains(c, limit.refusals, result.Code, "the limit has not refused the %s: %s", kind.name, result)
					}
				}
				c.Heal()
				c.WaitUntilSettled()
				c.waitForSuccess("the quota is removed", func() error {
					return client.session.SetLimits(t.Context(), tenant.ID, kvclient.LimitChange{StoredBytes: new(uint64(0))})
				})
				c.Sleep(5 * time.Second)
				for _, kind := range allWriteKinds {
					_, result := kind.writeNewKey(client, tenant, Write{})
					require.True(c, result.IsServed(), "the %s fails after the limit has ended: %s", kind.name, result)
				}
			})
		})
	}
}

// The rates permit a few of each kind's writes.
func TestEveryKindOfWriteMeetsTheRateLimits(t *testing.T) {
	const writeCount = 60
	t.Parallel()
	for name, change := range map[string]kvclient.LimitChange{
		"operations": {OperationsPerSecond: new(5.0)}, "bytes": {WriteBytesPerSecond: new(uint64(5 * quotaValueBytes))},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client := c.NewClient()
				tenant := createSplitTenant(client)
				setQuota(client, tenant, change)
				for _, kind := range allWriteKinds {
					c.Sleep(5 * time.Second)
					codeCounts := map[wire.Code]int{}
					for range writeCount {
						_, result := kind.writeNewKey(client, tenant, Write{PaddingBytes: quotaValueBytes})
						codeCounts[result.Code]++
					}
					servedCount := codeCounts[wire.Code_CODE_OK]
					require.Equal(c, writeCount, servedCount+codeCounts[wire.Code_CODE_OVERLOADED], "%s: %v", kind.name, codeCounts)
					require.True(c, servedCount > 0 && servedCount < writeCount/2, "the limit has permitted the %s %d times", kind.name, servedCount)
				}
				setQuota(client, tenant, kvclient.LimitChange{OperationsPerSecond: new(0.0), WriteBytesPerSecond: new(uint64(0))})
			})
		})
	}
}
