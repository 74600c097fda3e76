package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestBulkWriteRetriedAcrossASplitTakesEffectOnce(t *testing.T) {
	runScenario(t, Config{Retention: 20 * time.Second}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant, keys, batchID := client.MustCreateTenant("a"), []string{"left", "right"}, c.NewIdempotencyID()
		var writes []kvclient.Write
		var records, overwrites []*history.Record
		for _, key := range keys {
			r, write := client.prepareWrite(tenant, key, Write{})
			r.BatchID, r.Invoked = batchID, c.Now()
			writes, records = append(writes, write), append(records, client.addRecord(r))
		}
		client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			if overwrites != nil || request.Operation != wire.Operation_OPERATION_BULK_WRITE || response.Code != wire.Code_CODE_OK {
				return true
			}
			for index, key := range keys {
				records[index].Shard = client.lastShard
				overwrites = append(overwrites, other.MustPut(tenant, key))
			}
			other.MustSplit(tenant.ID, "middle")
			for _, node := range c.Nodes {
				node.CutPower(1)
				node.Start()
			}
			return false
		}
		ctx, cancel := c.driver.WithTimeout(context.Background(), 15*time.Second)
		defer cancel()
		require.Zero(c, client.openTenant(tenant).WriteBulk(ctx, writes))
		for index, key := range keys {
			require.Equal(c, overwrites[index].Timestamp, other.Get(tenant, key, Read{}).Version, "a repeated bulk write overwrote a later put")
			require.Len(c, other.ReadHistory(tenant, key, Read{})[0].Items, 2)
		}
	})
}

func TestRangeDeletionSparesLaterWrites(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant := client.MustCreateTenant("a")
		for _, key := range []string{"a", "b", "before-scan", "c", "during-scan", "x", "z"} {
			client.MustPut(tenant, key)
		}
		other.MustSplit(tenant.ID, "m")
		hasInterposed := false
		client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.KeysOnly && !hasInterposed {
				hasInterposed = true
				other.MustPut(tenant, "during-scan")
				other.MustSplit(tenant.ID, "c")
			}
			return true
		}
		deletedCount, isComplete := client.DeleteRange(tenant, "b", "z", func() { client.MustPut(tenant, "before-scan") })
		require.True(c, isComplete)
		var keys []string
		for _, page := range other.Scan(tenant, "", "", Read{}) {
			for _, item := range page.Items {
				keys = append(keys, item.Key)
			}
		}
		require.Equal(c, []string{"a", "before-scan", "during-scan", "z"}, keys, "the range deletion removed a later write")
		require.Equal(c, 3, deletedCount)
	})
}

func TestRangeDeletionFollowsALowRateLimit(t *testing.T) {
	for _, rate := range []int{1, 5} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client, keyCount := c.NewClient(), 10*rate
				tenant := client.MustCreateTenant("unchecked")
				handle := client.openTenant(tenant)
				for index := range keyCount {
					_, err := handle.Write(t.Context(), kvclient.Write{Key: fmt.Appendf(nil, "key-%d", index), Value: makeValue(1, 0)})
					require.NoError(c, err)
				}
				setTenantLimit(client, tenant, float64(rate))
				for query := (kvclient.DeleteRangeQuery{Prefix: []byte("key")}); keyCount > 0; {
					page, err := handle.DeleteRangePage(t.Context(), query)
					require.NoError(c, err)
					require.LessOrEqual(c, page.DeletedCount, 2*rate, "a page exceeds the rate and its burst")
					keyCount, query.PageToken = keyCount-page.DeletedCount, page.NextPageToken
					require.Equal(c, keyCount == 0, page.NextPageToken == "")
				}
				setTenantLimit(client, tenant, 0)
			})
		})
	}
}

// A write of a rollback is refused in both halves of a split, and after a merge with a shard that has no fence.
func TestRollbackFenceOutlastsSplitsMergesAndRestarts(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		client.MustSplit(tenant.ID, "m")
		startedAt := uint64(client.MustPut(tenant, "x").Timestamp)
		sendFence := func(since uint64) {
			require.NoError(c, client.Do(&wire.Request{
				Operation: wire.Operation_OPERATION_FENCE_ROLLBACKS, TenantId: uint64(tenant.ID), Key: []byte("x"), Since: since, After: since,
			}).Err())
		}
		// The condition fails, so an accepted write changes nothing that the history would lack.
		sendWrite := func(key string, firstAttempt uint64) error {
			return client.router.DoBulkWrite(router.WithFirstAttempt(context.Background(), hlc.Timestamp(firstAttempt)), &wire.Request{
				Operation: wire.Operation_OPERATION_BULK_WRITE, TenantId: uint64(tenant.ID), Key: []byte(key), RequestId: client.router.NewRequestID(), SkipsChangedKeys: true,
				Steps: []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_DELETE, Key: []byte(key), Condition: wire.Condition_CONDITION_MATCH, ExpectedTimestamp: 1}},
			}).Err()
		}
		requireFence := func(key string) {
			require.ErrorContains(c, sendWrite(key, startedAt), "a rollback of tenant", "the write of an ended rollback is accepted")
			require.NoError(c, sendWrite(key, startedAt+1))
		}
		sendFence(startedAt + 1)
		sendFence(startedAt) // A delayed fence lowers nothing.
		requireFence("x")
		client.MustSplit(tenant.ID, "t")
		requireFence("n")
		requireFence("x")
		client.MustMerge(tenant.ID, "key", "n")
		requireFence("n")
		restartAfterPowerLoss(c)
		client.MustPut(tenant, "x")
		requireFence("x")
	})
}

func TestRollbackFenceStopsNoShardOnAFullDisk(t *testing.T) {
	const reserveBytes = 10 << 20
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		since := uint64(client.MustPut(tenant, "x").Timestamp)
		for _, node := range c.Nodes {
			defer reportFreeSpace(node, reserveBytes/16, reserveBytes)()
		}
		require.NoError(c, client.Do(&wire.Request{
			Operation: wire.Operation_OPERATION_FENCE_ROLLBACKS, TenantId: uint64(tenant.ID), Key: []byte("x"), Since: since, After: since,
		}).Err())
	})
}

func TestImportReplacesEarlierWritesButNoLaterOne(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant := client.MustCreateTenant("a")
		write := func(writer *Client, value string, isImported bool) {
			require.Zero(c, writer.session.PinTenant(tenant).WriteBulk(context.Background(), []kvclient.Write{{Key: []byte("key"), Value: []byte(value), IsImported: isImported}}))
		}
		requireValue := func(expected string) {
			require.Equal(c, []history.Item{{Key: "key", Digest: history.ComputeDigest([]byte(expected))}}, other.listContent(tenant))
		}
		// The other session stamps the earlier write above the importer's estimate of the time.
		other.session.Observe(c.Now().Add(300 * time.Millisecond).Timestamp())
		write(other, "earlier", false)
		var sent *wire.Request
		client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.Operation == wire.Operation_OPERATION_BULK_WRITE {
				sent = request.CloneVT()
			}
			return true
		}
		write(client, "imported", true)
		requireValue("imported")

		write(other, "later", false)
		sent.RequestId = client.router.NewRequestID() // No attempt of a failed import's request has been applied.
		require.NoError(c, client.router.DoBulkWrite(router.WithFirstAttempt(context.Background(), hlc.Timestamp(sent.FirstAttempt)), sent).Err())
		requireValue("later")
		client.deleteUnrecordedTenant(tenant)
	})
}

// The delete is conditional on the old version, so the import cannot be ordered before it.
func TestRunningImportReplacesAConcurrentWrite(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant, ctx := client.MustCreateTenant("a"), context.Background()
		client.MustSplit(tenant.ID, "m")
		var writes []kvclient.Write
		var expected []history.Item
		for _, key := range []string{"a", "b", "c", "y", "z"} {
			writes = append(writes, kvclient.Write{Key: []byte(key), Value: []byte("imported"), IsImported: true})
			expected = append(expected, history.Item{Key: key, Digest: history.ComputeDigest([]byte("imported"))})
		}
		require.Zero(c, client.session.PinTenant(tenant).WriteBulk(ctx, writes))
		c.Sleep(2 * time.Second) // The import then reads the shards again.
		remainingCount := 3
		client.InterceptResponse = func(request *wire.Request, response *wire.Response) bool {
			if (request.DescribesLeader || len(response.SkippedIndexes) > 0) && string(request.Key) < "m" && remainingCount > 0 {
				remainingCount--
				c.Sleep(5 * time.Millisecond)
				other.session.Observe(c.Now().Add(100 * time.Millisecond).Timestamp())
				_, err := other.session.PinTenant(tenant).Write(ctx, kvclient.Write{Key: []byte("b"), IsDelete: true})
				require.NoError(c, err)
			}
			return true
		}
		require.Zero(c, client.session.PinTenant(tenant).WriteBulk(ctx, writes))
		require.Equal(c, expected, other.listContent(tenant), "an import reported a write that it had skipped")
		require.Zero(c, remainingCount)
		client.deleteUnrecordedTenant(tenant)
	})
}

func TestImportCompletesBesideAKeyThatIsWrittenInEveryRoundTrip(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant, ctx, key := client.MustCreateTenant("a"), context.Background(), []byte("busy")
		client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.DescribesLeader {
				c.Sleep(5 * time.Millisecond)
				other.session.Observe(c.Now().Add(100 * time.Millisecond).Timestamp())
				_, err := other.session.PinTenant(tenant).Write(ctx, kvclient.Write{Key: key})
				require.NoError(c, err)
			}
			return true
		}
		failures := client.session.PinTenant(tenant).WriteBulk(ctx, []kvclient.Write{{Key: key, IsImported: true}})
		require.Zero(c, failures)
		client.InterceptResponse = nil
		client.deleteUnrecordedTenant(tenant)
	})
}

// The second attempt is slow, and only the third finds the other writers held.
func TestImportBesideABusyKeyOutlastsAStall(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant, ctx, key := client.MustCreateTenant("a"), context.Background(), []byte("busy")
		attemptCount := 0
		client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.IsWrite() {
				attemptCount++
			}
			if attemptCount < 2 {
				_, err := other.session.PinTenant(tenant).Write(ctx, kvclient.Write{Key: key})
				require.NoError(c, err)
			} else if attemptCount == 2 {
				c.Sleep(wire.DefaultTimeout + time.Second)
			}
			return true
		}
		ctx, cancel := c.driver.WithTimeout(ctx, 30*time.Second)
		defer cancel()
		require.Zero(c, client.session.PinTenant(tenant).WriteBulk(ctx, []kvclient.Write{{Key: key, IsImported: true}}))
		require.Equal(c, 3, attemptCount)
		client.InterceptResponse = nil
		client.deleteUnrecordedTenant(tenant)
	})
}

// Each attempt of the two imports meets several writes. Those wait for about one round trip for each import and key, and none fails.
func TestDistantImportsAndTheWritersOfTheirKeysProgress(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 400 * time.Millisecond} {
		for _, writtenKeys := range [][]string{{"z"}, {"y", "z"}, {"a", "z"}} {
			t.Run(fmt.Sprint(roundTrip, writtenKeys), func(t *testing.T) {
				runScenario(t, slowMaintenanceConfig, func(c *Cluster) { checkImportsBesideWriters(c, roundTrip, writtenKeys) })
			})
		}
	}
}

func checkImportsBesideWriters(c *Cluster, roundTrip time.Duration, writtenKeys []string) {
	const importCount, writerCount = 2, 4
	first, tenant := createSkewedShards(c)
	var transaction kvclient.Transaction
	for _, key := range writtenKeys {
		transaction.Items = append(transaction.Items, kvclient.TransactionItem{AtomicItem: kvclient.AtomicItem{Write: kvclient.Write{Key: []byte(key)}}})
	}
	runningCount := importCount
	task.RunParallel(&c.driver, importCount+writerCount, importCount+writerCount, func(index int) {
		client, ctx := first.clone(), context.Background()
		handle := client.session.PinTenant(tenant)
		if index < importCount {
			client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
				if request.DescribesLeader || request.IsWrite() {
					c.Sleep(roundTrip)
				}
				return true
			}
			result := handle.WriteBulk(ctx, []kvclient.Write{{Key: []byte("a"), IsImported: true}, {Key: []byte("z"), IsImported: true}})
			runningCount--
			require.Zero(c, result, "writers have starved an import")
		}
		for index >= importCount && runningCount > 0 {
			startedAt := c.Now()
			_, err := handle.Transact(ctx, &transaction)
			require.NoError(c, err)
			require.Less(c, time.Duration(c.Now()-startedAt), time.Duration(importCount*len(writtenKeys)+1)*roundTrip+wire.MaxWriteHold)
			c.Sleep(roundTrip / 10)
		}
	})
	first.deleteUnrecordedTenant(tenant)
}

// The importer's session is ahead of the shard, and the later write is a delete whose tombstone cleanup then removes.
func TestLateImportUndoesNoWriteBelowItsSession(t *testing.T) {
	runScenario(t, Config{Retention: time.Second}, func(c *Cluster) {
		client, other := c.NewClient(), c.NewClient()
		tenant, ctx := client.MustCreateTenant("a"), context.Background()
		var sent *wire.Request
		client.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.Operation == wire.Operation_OPERATION_BULK_WRITE {
				sent = request.CloneVT()
			}
			return true
		}
		require.Zero(c, client.session.PinTenant(tenant).WriteBulk(ctx, []kvclient.Write{{Key: []byte("key"), IsImported: true}}))
		_, err := other.session.PinTenant(tenant).Write(ctx, kvclient.Write{Key: []byte("key"), IsDelete: true})
		require.NoError(c, err)
		for _, delay := range []time.Duration{0, 30 * time.Second} {
			c.Sleep(delay)
			late := sent.CloneVT()
			late.RequestId, late.After = client.router.NewRequestID(), uint64(c.Now().Add(100*time.Millisecond).Timestamp())
			require.NoError(c, client.router.DoBulkWrite(ctx, late).Err())
			require.Empty(c, other.listContent(tenant), "a late import has undone a delete")
		}
		client.deleteUnrecordedTenant(tenant)
	})
}

// The leader that gets the late request has not itself stamped the later write, or has had another write of the import since.
func TestLateImportMeetsEveryOtherWriter(t *testing.T) {
	for name, interpose := range map[string]func(*Client, keyspace.TenantID){
		"SameLeader": func(*Client, keyspace.TenantID) {},
		"Transfer":   func(client *Client, tenant keyspace.TenantID) { client.MustLead(tenant, "z", client.cluster.Nodes[2]) },
		"Merge":      func(client *Client, tenant keyspace.TenantID) { client.MustMerge(tenant, "a", "z") },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
				client, tenant := createSkewedShards(c)
				importKey := func(key string, importID uint64, since hlc.Timestamp) *wire.Response {
					response := client.router.DoBulkWrite(context.Background(), &wire.Request{
						Operation: wire.Operation_OPERATION_BULK_WRITE, TenantId: uint64(tenant.ID), Key: []byte(key), KeepsLaterWrites: true, ImportId: importID,
						Since: uint64(since), After: uint64(since), Steps: []*wire.TransactionStep{{Operation: wire.Operation_OPERATION_PUT, Key: []byte(key)}},
					})
					require.NoError(c, response.Err())
					return response
				}
				since := client.MustPut(tenant, "a").Timestamp
				importKey("b", 1, since)
				require.Empty(c, importKey("z", 2, since).SkippedIndexes)
				interpose(client, tenant.ID)
				importKey("y", 1, since)
				require.NotEmpty(c, importKey("z", 1, since).SkippedIndexes, "a late import has undone a later one")
				client.deleteUnrecordedTenant(tenant)
			})
		})
	}
}
