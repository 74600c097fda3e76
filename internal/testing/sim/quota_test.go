package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

const quotaValueBytes = 10_000

// createQuotaTenant returns a tenant with ten values in each of two shards, which are the prefixes a and z.
func createQuotaTenant(c *Cluster) (client *Client, tenant kvclient.TenantInfo, keys []string) {
	client = c.NewClient()
	tenant = client.OpenTenant("limited")
	client.MustSplit(tenant.ID, "m")
	for index := range 10 {
		keys = append(keys, fmt.Sprint("a", index), fmt.Sprint("z", index))
	}
	for _, key := range keys {
		require.Equal(c, wire.Code_CODE_OK, client.Write(tenant, key, Write{PaddingBytes: quotaValueBytes}).Code)
	}
	return client, tenant, keys
}

func setQuota(client *Client, tenant kvclient.TenantInfo, change kvclient.LimitChange) {
	require.NoError(client.cluster, client.session.SetLimits(context.Background(), tenant.ID, change))
}

func TestStoredQuotaRefusesOnlyNewPutsUntilCleanup(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, keys := createQuotaTenant(c)
		neighbor := client.OpenTenant("neighbor")
		snapshot := client.CreateSnapshot(tenant, time.Hour, 0)
		idempotent := Write{IdempotencyID: c.NewIdempotencyID()}
		first := client.Write(tenant, "once", idempotent)
		// Neither shard reaches the quota alone.
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(15 * quotaValueBytes))})
		put := func() wire.Code { return client.Write(tenant, "probe", Write{}).Code }
		c.WaitUntil("puts are refused", func() bool { c.Sleep(time.Second); return put() == wire.Code_CODE_LIMIT_EXCEEDED })
		c.Sleep(5 * time.Second)

		require.Equal(c, first.Timestamp, client.Write(tenant, "once", idempotent).Timestamp, "the repeat of an applied put was refused")
		for _, keys := range [][]string{{"a1", "a2"}, {"a1", "z1"}} {
			require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.Transact(tenant, kvclient.Transaction{Items: makePuts(keys...)}, 0).Code, keys)
		}
		client.MustPut(neighbor, "key")
		for _, key := range keys {
			require.Equal(c, wire.Code_CODE_OK, client.Get(tenant, key, Read{}).Code)
			require.Equal(c, wire.Code_CODE_OK, client.Write(tenant, key, Write{IsDelete: true}).Code)
		}
		c.Sleep(20 * time.Second)
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, put(), "the versions that a snapshot holds do not count")
		require.Equal(c, wire.Code_CODE_OK, client.DeleteSnapshot(tenant, snapshot.SnapshotID).Code)
		c.WaitUntil("cleanup frees the quota", func() bool { c.Sleep(time.Second); return put() == wire.Code_CODE_OK })
	})
}

// requireRefusalAfter requires that a full tenant's puts are refused for 5 s after change, and accepted once its keys are gone.
func requireRefusalAfter(t *testing.T, change func(c *Cluster, client *Client, tenant kvclient.TenantInfo)) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, keys := createQuotaTenant(c)
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(15 * quotaValueBytes))})
		countAcceptedPuts := func() (count int) {
			for range 50 {
				c.Sleep(100 * time.Millisecond)
				if client.Write(tenant, "probe", Write{}).Code == wire.Code_CODE_OK {
					count++
				}
			}
			return count
		}
		c.WaitUntil("puts are refused", func() bool { return countAcceptedPuts() == 0 })
		require.Zero(c, countAcceptedPuts(), "puts accepted before the change")
		change(c, client, tenant)
		require.Zero(c, countAcceptedPuts(), "puts accepted after the change")
		for _, key := range keys {
			require.Equal(c, wire.Code_CODE_OK, client.Write(tenant, key, Write{IsDelete: true}).Code)
		}
		c.WaitUntil("cleanup frees the quota", func() bool { return countAcceptedPuts() > 0 })
	})
}

func TestFullTenantIsRefusedAfterASplit(t *testing.T) {
	requireRefusalAfter(t, func(_ *Cluster, client *Client, tenant kvclient.TenantInfo) { client.MustSplit(tenant.ID, "a5") })
}

func TestFullTenantIsRefusedAfterAMerge(t *testing.T) {
	requireRefusalAfter(t, func(_ *Cluster, client *Client, tenant kvclient.TenantInfo) { client.MustMerge(tenant.ID, "a", "z") })
}

func TestFullTenantIsRefusedAfterARestartOfAllNodes(t *testing.T) {
	requireRefusalAfter(t, func(c *Cluster, _ *Client, _ kvclient.TenantInfo) {
		for _, node := range c.Nodes {
			node.Crash()
		}
		for _, node := range c.Nodes {
			node.Start()
		}
	})
}

func TestStoredBytesCountOnceThroughChangesOfLeadersAndShards(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, keys := createQuotaTenant(c)
		liveBytes := uint64(len(keys) * quotaValueBytes)
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(liveBytes * 5 / 4)})
		changes := []func(){
			func() { client.MustSplit(tenant.ID, "a5") },
			func() { client.MustMerge(tenant.ID, "a", "a5") },
			func() { client.MustMerge(tenant.ID, "a", "z") },
		}
		for _, node := range c.Nodes {
			changes = append(changes, func() { client.MustLead(tenant.ID, "a", node) }, func() { client.MustLead(0, "", node) })
		}
		for index, change := range changes {
			change()
			var limits kvclient.Limits
			for range 40 {
				c.Sleep(250 * time.Millisecond)
				limits, _ = client.session.GetLimits(context.Background(), tenant)
				require.Less(c, limits.EstimatedStoredBytes, liveBytes*5/4, "change %d has made keys count twice", index)
			}
			require.InEpsilon(c, liveBytes, limits.EstimatedStoredBytes, 0.05, "after change %d", index)
		}
	})
}

func TestWriteQuotaIsSharedByNodesAndRefusesNoRead(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		const putsPerSecond, secondCount = 5, 20
		client, tenant, keys := createQuotaTenant(c)
		client.MustLead(tenant.ID, "a", c.Nodes[0])
		client.MustLead(tenant.ID, "z", c.Nodes[1])
		setQuota(client, tenant, kvclient.LimitChange{WriteBytesPerSecond: new(uint64(putsPerSecond * quotaValueBytes))})
		putFor := func(duration time.Duration) (admittedCount int) {
			for end := c.now + duration; c.now < end; c.Sleep(20 * time.Millisecond) {
				for _, key := range keys[:2] {
					code := client.Write(tenant, key, Write{PaddingBytes: quotaValueBytes}).Code
					if code == wire.Code_CODE_OK {
						admittedCount++
					} else {
						require.Equal(c, wire.Code_CODE_OVERLOADED, code)
					}
					require.Equal(c, wire.Code_CODE_OK, client.Get(tenant, key, Read{}).Code, "a read was refused")
				}
			}
			return admittedCount
		}
		putFor(5 * time.Second)
		require.InEpsilon(c, putsPerSecond*secondCount, putFor(secondCount*time.Second), 0.1)
		setQuota(client, tenant, kvclient.LimitChange{WriteBytesPerSecond: new(uint64(0))})
		c.Sleep(3 * time.Second)
	})
}

func TestDeletesOfAbsentKeysEndAtTwiceTheStoredQuota(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, keys := createQuotaTenant(c)
		deleteKeys := func(keys ...string) wire.Code {
			items := makePuts(keys...)
			for index := range items {
				items[index].Value, items[index].IsDelete = nil, true
			}
			return client.Transact(tenant, kvclient.Transaction{Items: items}, 0).Code
		}
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(15 * quotaValueBytes))})
		c.Sleep(15 * time.Second)
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.Write(tenant, "probe", Write{}).Code)
		require.Equal(c, wire.Code_CODE_OK, client.Write(tenant, "absent", Write{IsDelete: true}).Code, "below twice the quota")

		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(5 * quotaValueBytes))})
		c.Sleep(5 * time.Second)
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.Write(tenant, "absent", Write{IsDelete: true}).Code)
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, deleteKeys("a1", "absent"))
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, deleteKeys("a1", "zz"))
		idempotent := Write{IsDelete: true, IdempotencyID: c.NewIdempotencyID()}
		for range 2 {
			require.Equal(c, wire.Code_CODE_OK, client.Write(tenant, keys[0], idempotent).Code)
		}
		require.Equal(c, wire.Code_CODE_OK, deleteKeys("a1", "z1"))
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(0))})
	})
}

func TestWritesThatOnlyStoreARetryRecordEndAtTwiceTheStoredQuota(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.OpenTenant(groupedNamePrefix)
		client.MustSplit(tenant.ID, "m/")
		matching := Write{Condition: wire.Condition_CONDITION_MATCH, Expected: client.Write(tenant, "a/1", Write{PaddingBytes: 20 * quotaValueBytes}).Timestamp}
		client.MustPut(tenant, "a/2")
		client.MustPut(tenant, "z/1")
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(5 * quotaValueBytes))})
		c.Sleep(15 * time.Second)

		deletion := Write{IsDelete: true, Condition: matching.Condition, Expected: matching.Expected}
		require.Equal(c, wire.Code_CODE_CONDITION_FAILED, client.Write(tenant, "a/absent", deletion).Code, "a first attempt stores no record")
		deletion.IdempotencyID = c.NewIdempotencyID()
		for _, key := range []string{"a/absent", "a/2"} {
			require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.Write(tenant, key, deletion).Code, key)
			require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.WriteAtomic(tenant, c.NewIdempotencyID(), AtomicItem{Key: key, Write: matching, IsCheck: true}).Code, key)
		}
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.WriteAtomic(tenant, 0, AtomicItem{Key: "a/1", Write: matching, IsCheck: true}).Code)
		for _, key := range []string{"a/2", "z/1"} {
			items := makePuts("a/1", key)
			for index := range items {
				items[index].Value, items[index].IsDelete, items[index].IfMatch = nil, true, kvclient.Explicit(matching.Expected)
			}
			require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, client.Transact(tenant, kvclient.Transaction{Items: items}, c.NewIdempotencyID()).Code, key)
		}
		for range 2 {
			require.Equal(c, wire.Code_CODE_OK, client.Write(tenant, "a/1", deletion).Code)
		}
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(0))})
	})
}

func TestStoredQuotaRefusesNoRetryOfAnAppliedBulkWrite(t *testing.T) {
	for name, write := range map[string]Write{"puts": {}, "deletes": {IsDelete: true}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
				client, tenant, _ := createQuotaTenant(c)
				operator, batchID := c.NewClient(), c.NewIdempotencyID()
				var writes []kvclient.Write
				var records []*history.Record
				for _, key := range []string{"a1", "a2"} {
					record, prepared := client.prepareWrite(tenant, key, write)
					record.BatchID, record.Invoked = batchID, c.Now()
					writes, records = append(writes, prepared), append(records, client.addRecord(record))
				}
				client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
					if records[0].Shard != 0 || request.Operation != wire.Operation_OPERATION_BULK_WRITE || response.Code != wire.Code_CODE_OK {
						return true
					}
					records[0].Shard, records[1].Shard = client.lastShard, client.lastShard
					setQuota(operator, tenant, kvclient.LimitChange{StoredBytes: new(uint64(5 * quotaValueBytes))})
					c.Sleep(15 * time.Second)
					require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, operator.Write(tenant, "absent", write).Code)
					return false
				}
				ctx, cancel := c.driver.WithTimeout(context.Background(), 40*time.Second)
				defer cancel()
				require.Zero(c, client.openTenant(tenant).WriteBulk(ctx, writes))
				_, fresh := client.prepareWrite(tenant, "absent", write)
				require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, wire.CodeOf(client.openTenant(tenant).WriteBulk(ctx, []kvclient.Write{fresh}).Err))
				setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(0))})
			})
		})
	}
}

func TestStoredQuotaCountsTransactionsAcrossShardsInTime(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createQuotaTenant(c)
		pause := &wire.ChangeSettingsRequest{Change: &wire.ChangeSettingsRequest_BalancingPaused{BalancingPaused: true}}
		require.NoError(c, client.session.ChangeSettings(context.Background(), pause))
		client.MustLead(tenant.ID, "a", c.Nodes[0])
		client.MustLead(tenant.ID, "z", c.Nodes[1])
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(1 << 30))})
		c.Sleep(10 * time.Second)
		const transactionCount, keyCount, keyBytes = 10, 8, 4000
		for index := range transactionCount {
			keys := []string{"b"}
			for suffix := range keyCount {
				keys = append(keys, fmt.Sprintf("y%d/%0*d", index, keyBytes, suffix))
			}
			require.Equal(c, wire.Code_CODE_OK, client.Transact(tenant, kvclient.Transaction{Items: makePuts(keys...)}, 0).Code)
			c.Sleep(time.Second)
		}
		c.Sleep(8 * time.Second)
		limits, err := client.session.GetLimits(context.Background(), tenant)
		require.NoError(c, err)
		require.Greater(c, limits.EstimatedStoredBytes, uint64(20*quotaValueBytes+transactionCount*keyCount*keyBytes*7/8))
	})
}

// The transaction is worth a minute of the limit, so its second attempt must not meet the deficit of the first.
func TestRefusedFirstAttemptAcrossShardsUsesNoQuota(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("limited")
		client.MustSplit(tenant.ID, "m")
		setQuota(client, tenant, kvclient.LimitChange{WriteBytesPerSecond: new(uint64(1 << 10))})
		c.Sleep(10 * time.Second)
		transaction := kvclient.Transaction{Items: makePuts("a", "z"), IdempotencyKey: "key"}
		transaction.Items[0].Value = make([]byte, 60<<10)
		handle, ctx := client.session.PinTenant(tenant), context.Background()
		_, err := handle.Transact(kvclient.WithAttempt(ctx, kvclient.Attempt{FirstAttempt: kvclient.Explicit(0)}), &transaction)
		require.Equal(c, wire.Code_CODE_STALE_ATTEMPT, wire.CodeOf(err))
		_, err = handle.Transact(ctx, &transaction)
		require.NoError(c, err)
		client.deleteUnrecordedTenant(tenant)
	})
}
