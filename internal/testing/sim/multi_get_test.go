package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOversizedMultiGetIsRefusedBeforeItsValuesAreSent(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		put := client.Write(tenant, "large", Write{PaddingBytes: 100 << 10})
		var receivedBytes int
		client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			if request.Operation == wire.Operation_OPERATION_GET {
				receivedBytes += len(response.Value)
			}
			return true
		}
		keys := slices.Repeat([][]byte{[]byte("large")}, kvclient.MaxBatchLength)
		_, err := client.openTenant(tenant).MultiGet(context.Background(), keys, kvclient.ReadOptions{})
		require.Equal(c, wire.Code_CODE_TOO_LARGE, wire.CodeOf(err), err)
		require.Zero(c, receivedBytes)

		copy(keys[1:], slices.Repeat([][]byte{[]byte("key")}, kvclient.MaxBatchLength))
		results, err := client.openTenant(tenant).MultiGet(context.Background(), keys, kvclient.ReadOptions{})
		require.NoError(c, err)
		require.Equal(c, put.Digest, xxhash.Sum64(results[0].Value), "a value above its share of the limit")
	})
}

// createSkewedShards returns a tenant whose key "a" is on a leader with a fast clock, and whose keys "y" and "z" are on a slow one.
func createSkewedShards(c *Cluster) (reader *Client, tenant kvclient.TenantInfo) {
	skewClocks(c, c.Nodes[0])
	client := c.NewClient()
	tenant = client.MustCreateTenant("a")
	client.MustSplit(tenant.ID, "m")
	client.MustLead(tenant.ID, "a", c.Nodes[0])
	client.MustLead(tenant.ID, "z", c.Nodes[1])
	c.Sleep(2 * time.Second)
	reader = c.NewClient()
	require.True(c, reader.MultiGet(tenant, Read{}, "a", "z").IsServed())
	c.Sleep(2 * time.Second)
	reader.ResetSession(0)
	return reader, tenant
}

// interceptTimestampRead calls action once, when reader has the count-th response to a timestamp read.
func interceptTimestampRead(reader *Client, count int, action func()) {
	reader.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
		if request.Operation == wire.Operation_OPERATION_READ_TIMESTAMP {
			if count--; count == 0 {
				action()
			}
		}
		return true
	}
}

// The history's checker also verifies the order of the writes, and that each result is exact at its timestamp.
func TestMultiGetShowsUnrelatedWritesInTheirRealOrder(t *testing.T) {
	for name, write := range map[string]Write{"put": {}, "delete": {IsDelete: true}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
				reader, tenant := createSkewedShards(c)
				c.NewClient().MustPut(tenant, "a")
				interceptTimestampRead(reader, 2, func() {
					first := c.NewClient().Write(tenant, "a", write)
					c.Sleep(time.Millisecond) // The checker orders no calls that touch in time.
					require.Less(c, c.NewClient().MustPut(tenant, "z").Timestamp, first.Timestamp)
				})
				require.NotZero(c, reader.MultiGet(tenant, Read{}, "a", "z").Items[1].Timestamp)
			})
		})
	}
}

func TestMultiGetAcrossASplitOrADeletionOfItsTenant(t *testing.T) {
	for count := 2; count <= 6; count += 2 {
		for name, change := range map[string]func(*Client, kvclient.TenantInfo){
			"split": func(client *Client, tenant kvclient.TenantInfo) {
				client.MustSplit(tenant.ID, "z")
				client.MustPut(tenant, "z")
			},
			"deletion": func(client *Client, tenant kvclient.TenantInfo) { client.DeleteTenant(tenant) },
		} {
			t.Run(fmt.Sprint(name, " after response ", count), func(t *testing.T) {
				runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
					reader, tenant := createSkewedShards(c)
					interceptTimestampRead(reader, count, func() { change(c.NewClient(), tenant) })
					intercept, isFirst := reader.InterceptResponse, true
					reader.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
						if isFirst && string(request.Key) == "a" {
							isFirst = false
							c.NewClient().MustPut(tenant, "a")
						}
						return intercept(request, response)
					}
					code := reader.MultiGet(tenant, Read{}, "a", "y", "z").Code
					require.True(c, code == wire.Code_CODE_OK || (name == "deletion" && code == wire.Code_CODE_TENANT_NOT_FOUND), code)
				})
			})
		}
	}
}

func TestKeyCheckReportsATombstoneThatCleanupHasRemoved(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		since := client.Get(tenant, "absent", Read{}).Timestamp
		check := func() []uint32 {
			response := client.Do(&wire.Request{
				Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: uint64(tenant.ID), Key: []byte("absent"),
				CheckedKeys: []*wire.CheckedKey{{Key: []byte("absent"), Since: uint64(since)}},
			})
			require.NoError(c, response.Err())
			return response.UnchangedIndexes
		}
		require.Len(c, check(), 1)
		client.MustPut(tenant, "absent")
		deletion := client.Write(tenant, "absent", Write{IsDelete: true})
		require.Empty(c, check())
		c.WaitUntil("the watermark passes the delete", func() bool { return client.ReadWatermark(tenant).Timestamp > deletion.Timestamp })
		c.Sleep(10 * time.Second)
		require.Empty(c, check(), "a key with a swept tombstone counts as unchanged")
	})
}

func TestMultiGetsOfHotKeysAndTheirWritersProgress(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		const writerCount, readerCount = 16, 4
		first, tenant := createSkewedShards(c)
		end := c.Now().Add(300 * time.Millisecond)
		task.RunParallel(&c.driver, writerCount+readerCount, writerCount+readerCount, func(index int) {
			client := first.clone()
			client.Timeout = 250 * time.Millisecond
			for c.Now() < end {
				if index < writerCount {
					require.True(c, client.Write(tenant, []string{"a", "z"}[index%2], Write{}).IsServed(), "readers have starved a writer")
				} else {
					require.True(c, client.MultiGet(tenant, Read{}, "a", "z").IsServed(), "writers have starved a reader")
				}
			}
		})
	})
}

func TestRenewedHoldsDelayAWriteOnlyOnce(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		reader, isWritten := client.clone(), false
		hold := func(readerID uint64) {
			require.NoError(c, reader.Do(&wire.Request{
				Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: uint64(tenant.ID), Key: []byte("key"),
				CheckedKeys: []*wire.CheckedKey{{Key: []byte("key")}}, ReaderId: readerID, HoldMs: 60_000,
			}).Err())
		}
		hold(1)
		c.Go(func() {
			for readerID := uint64(2); !isWritten; readerID++ {
				hold(readerID)
				c.Sleep(10 * time.Millisecond)
			}
		})
		other, held := client.MustPut(tenant, "other"), client.MustPut(tenant, "key")
		isWritten = true
		require.Less(c, time.Duration(other.Returned-other.Invoked), wire.MaxWriteHold/2, "a hold has delayed another key")
		require.Greater(c, time.Duration(held.Returned-held.Invoked), wire.MaxWriteHold/2)
		require.Less(c, time.Duration(held.Returned-held.Invoked), 2*wire.MaxWriteHold, "readers have starved a writer")
	})
}
