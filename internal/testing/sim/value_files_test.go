package sim

import (
	"path"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
)

// writeLargeValues overwrites some keys and deletes others, so that each value file is partly garbage.
func writeLargeValues(client *Client, tenant kvclient.TenantInfo) {
	for index := range 40 {
		client.Write(tenant, strconv.Itoa(index%25), Write{PaddingBytes: 3000, IsDelete: index%7 == 6})
	}
}

func hasValueFile(node *Node, suffix string) bool {
	names, _ := node.disk.List(enginePrefix)
	return slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == suffix })
}

// Every node loses power at the same step of its own cleaner, so no replica can hide another's loss.
func TestPowerLossAtEachStepOfTheCleaner(t *testing.T) {
	for passedCount, step := range []string{"before the commit", "before the flush", "after the flush"} {
		t.Run(step, func(t *testing.T) {
			runScenario(t, Config{SeparatesEagerly: true, FlushInterval: time.Hour}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				writeLargeValues(client, tenant)
				isBlocked := map[*Node]bool{}
				for _, node := range c.Nodes {
					callCount := 0
					node.BlocksEngineCalls = func() bool {
						if hasValueFile(node, ".vpack") {
							callCount++
						}
						isBlocked[node] = callCount > passedCount
						return isBlocked[node]
					}
				}
				for _, node := range c.Nodes {
					c.WaitUntil("the cleaner reaches the step", func() bool { return isBlocked[node] })
				}
				// The sweep removes a version that the cleaner has copied.
				waitUntilSwept(client, tenant, client.Write(tenant, "15", Write{IsDelete: true}))
				for _, node := range c.Nodes {
					node.BlocksEngineCalls = nil
				}
				restartAfterPowerLoss(c)
				c.WaitUntil("the cluster serves", func() bool { return client.Get(tenant, "key", Read{}).IsServed() })
				client.Scan(tenant, "", "", Read{})
				writeLargeValues(client, tenant)
				c.Sleep(15 * time.Second)
			})
		})
	}
}

func TestRollbackOfOneDirectoryGivesNoWrongValue(t *testing.T) {
	for _, name := range []string{"engine", "log"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{SeparatesEagerly: true}, func(c *Cluster) {
				client, tenant, node := createTenantWithKey(c)
				writeLargeValues(client, tenant)
				node.FlushEngine()
				require.True(c, hasValueFile(node, ".vlog"))
				id, earlier := node.ID(), node.CopyDisk()
				for range 3 {
					writeLargeValues(client, tenant)
					c.Sleep(5 * time.Second)
				}
				require.True(c, hasValueFile(node, ".vpack"))
				mixed, data := node.CopyDisk(), path.Base(dataDirectory)
				mixed.disk.root.children[data].children[name] = earlier.disk.root.children[data].children[name]
				mixed.disk.root.children[data].sync()
				node.RestoreDisk(mixed, false)
				node.Start()
				c.WaitUntil("the node gives up its ID", func() bool {
					client.GetFromNode(node, tenant, "1", Read{})
					return node.ID() != id
				})
				client.Scan(tenant, "", "", Read{})
			})
		})
	}
}

func TestHeldValuesSurviveTheCleanerAndShardChanges(t *testing.T) {
	runScenario(t, Config{SeparatesEagerly: true, EngineLatency: 300 * time.Millisecond}, func(c *Cluster) {
		client, tenant, node := createTenantWithKey(c)
		writeLargeValues(client, tenant)
		held := mustHoldExactly(client, tenant, 0)
		for _, change := range []func(){
			func() { client.MustSplit(tenant.ID, "2") },
			func() { restartAfterPowerLoss(c) },
			func() { client.MustMerge(tenant.ID, "1", "2") },
			func() { node.WipeDisk(); node.Start() },
			func() { client.DeleteTenant(tenant) },
		} {
			writeLargeValues(client, tenant)
			next := mustHoldExactly(client, tenant, 0)
			writeLargeValues(client, tenant)
			c.Sleep(c.drawDuration(4*time.Second, 8*time.Second))
			change()
			c.Sleep(10 * time.Second)
			c.WaitUntilSettled()
			client.MustLead(tenant.ID, "1", node)
			for options := range 8 {
				read := Read{At: held.Timestamp, IsReverse: options&1 != 0, IsKeysOnly: options&2 != 0, PageSize: 7}
				if options&4 != 0 {
					read.Since, read.At = held.Timestamp, next.Timestamp
				}
				requireReadable(client, tenant, read)
			}
			require.True(c, hasValueFile(node, ".vpack"))
			mustRelease(client, next)
		}
		mustRelease(client, held)
	})
}
