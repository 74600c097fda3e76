package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/history"
	"github.com/driftproof/driftproof/internal/wire"
)

// These scenarios require progress. The checker judges the events.

func (w *Watch) listEvents(types ...kvclient.EventType) []kvclient.Event {
	return slices.DeleteFunc(slices.Clone(w.Events), func(event kvclient.Event) bool { return !slices.Contains(types, event.Type) })
}

func (w *Watch) countChanges() int { return len(w.listEvents(kvclient.EventPut, kvclient.EventDelete)) }

func (w *Watch) waitUntilResolved(timestamp hlc.Timestamp) {
	w.client.cluster.WaitUntil("the watch resolves a timestamp", func() bool { return w.GetResolved() >= timestamp && !w.recorder.NeedsScan })
}

// catchUp runs the watch until it has resolved timestamp.
func (w *Watch) catchUp(timestamp hlc.Timestamp) {
	c := w.client.cluster
	c.WaitUntil("the watch catches up", func() bool {
		err := w.Run(time.Second)
		require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err), "a valid cursor was refused: %v", err)
		return w.GetResolved() >= timestamp && !w.recorder.NeedsScan
	})
}

func newStartedWatch(c *Cluster, tenant kvclient.TenantInfo, query kvclient.WatchQuery) (watch *Watch, stop func() error) {
	watch = c.NewClient().NewWatch(tenant, query)
	stop = watch.Start()
	watch.waitUntilResolved(1)
	return watch, stop
}

func TestWatchContinuesAcrossChangesOfItsShards(t *testing.T) {
	for name, transition := range map[string]func(c *Cluster, client *Client, tenant kvclient.TenantInfo){
		"same_leader": func(*Cluster, *Client, kvclient.TenantInfo) {},
		"failover":    func(c *Cluster, _ *Client, _ kvclient.TenantInfo) { c.Nodes[0].Kill() },
		"isolation":   func(c *Cluster, _ *Client, _ kvclient.TenantInfo) { c.Partition(c.Nodes[0]); c.Sleep(3 * time.Second) },
		"transfer": func(c *Cluster, client *Client, tenant kvclient.TenantInfo) {
			client.MustLead(tenant.ID, "key", c.Nodes[1])
		},
		"power_loss": func(c *Cluster, _ *Client, _ kvclient.TenantInfo) { restartAfterPowerLoss(c); c.WaitUntilSettled() },
		"split":      func(_ *Cluster, client *Client, tenant kvclient.TenantInfo) { client.MustSplit(tenant.ID, "boundary") },
		"merge": func(_ *Cluster, client *Client, tenant kvclient.TenantInfo) {
			client.MustMerge(tenant.ID, "key", "slow")
		},
		"snapshot": func(c *Cluster, client *Client, tenant kvclient.TenantInfo) {
			c.Nodes[2].WipeDisk()
			c.Nodes[2].Start()
			c.WaitUntilSettled()
			client.MustLead(tenant.ID, "key", c.Nodes[2])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{Retention: 40 * time.Second}, func(c *Cluster) {
				client, tenant := splitBetweenSkewedLeaders(c)
				running, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{})
				resumed := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{})
				resumed.catchUp(1)
				resumed.catchUp(client.MustPut(tenant, "slow").Timestamp)
				transition(c, client, tenant)
				var last hlc.Timestamp
				for _, key := range []string{"key", "slow", "a", "key"} {
					last = max(last, c.NewClient().MustPut(tenant, key).Timestamp)
				}
				resumed.catchUp(last)
				running.waitUntilResolved(last)
				require.NoError(c, stop())
				require.Equal(c, []int{5, 5}, []int{running.countChanges(), resumed.countChanges()}, "the watches have lost or repeated events")
			})
		})
	}
}

func TestWriteAfterTheFirstResolvedEventIsDeliveredFromASlowShard(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		_, tenant := splitBetweenSkewedLeaders(c)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{})
		write := c.NewClient().MustPut(tenant, "slow")
		c.Sleep(20 * time.Millisecond)
		require.Equal(c, 1, watch.countChanges(), "the event has waited for a timer")
		watch.waitUntilResolved(write.Timestamp)
		require.NoError(c, stop())
	})
}

func TestWatchResolvesNothingAboveAPendingWrite(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{ProgressInterval: 50 * time.Millisecond})
		stallAllDisks(c, shortStall)
		var later *Watch
		c.Go(func() {
			c.Sleep(shortStall / 4)
			later = c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Since: c.Now().Timestamp(), WithInitialScan: true})
			_ = later.Run(time.Second) // It ends by its duration.
		})
		watch.waitUntilResolved(client.MustPut(tenant, "pending").Timestamp)
		require.NoError(c, stop())
		c.Sleep(2 * time.Second)
		require.Equal(c, 2, later.countChanges(), "the initial scan has missed a pending write")
	})
}

// The successor's clock is slow, so only the floor keeps its write above the resolved timestamp.
func TestResolvedTimestampRaisesTheHighWaterMark(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		skewClocks(c, leader)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{ProgressInterval: 50 * time.Millisecond})
		c.Sleep(2 * time.Second)
		isPaused := false // The next poll would pass its since through the ceiling itself.
		watch.AfterDelivery = func() {
			isPaused, watch.AfterDelivery = true, nil
			c.Sleep(time.Second)
		}
		c.WaitUntil("the consumer pauses", func() bool { return isPaused })
		client.MustLead(tenant.ID, "key", listOthers(c, leader)[0])
		write := c.NewClient().MustPut(tenant, "key")
		c.Sleep(2 * time.Second)
		require.NoError(c, stop(), "a resolved timestamp was not kept")
		require.Equal(c, 1, watch.countChanges(), "a resolved timestamp was not kept")
		require.Greater(c, watch.GetResolved(), write.Timestamp)
	})
}

func TestWatchStartsAtTheWatermarkAndNotBelow(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		exact := client.CreateExactSnapshot(tenant, time.Minute, 0)
		client.MustPut(tenant, "key")
		deletion := client.Write(tenant, "key", Write{IsDelete: true})
		held := client.CreateSnapshot(tenant, time.Minute, deletion.Timestamp-1)
		c.WaitUntil("the watermark is just below the delete", func() bool { return client.ReadWatermark(tenant).Timestamp == held.Timestamp })
		c.Sleep(2 * time.Second)
		watch := client.NewWatch(tenant, kvclient.WatchQuery{Since: held.Timestamp})
		watch.catchUp(deletion.Timestamp)
		require.Len(c, watch.listEvents(kvclient.EventDelete), 1)
		for _, since := range []hlc.Timestamp{held.Timestamp - 1, exact.Timestamp} {
			refused := client.NewWatch(tenant, kvclient.WatchQuery{Since: since})
			require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, wire.CodeOf(refused.Run(time.Second)), "a watch started below the watermark")
			require.Empty(c, refused.Events)
		}
		mustRelease(client, held)
		mustRelease(client, exact)
	})
}

func TestSlowConsumerAdvancesWithinOneKeyAndDelaysNoWrite(t *testing.T) {
	const versionCount, valueBytes = 40, 100 << 10
	runScenario(t, Config{Retention: time.Minute, SegmentBytes: 4 << 20}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{ProgressInterval: 50 * time.Millisecond})
		isBlocked := true
		watch.AfterDelivery = func() { c.WaitUntil("the consumer continues", func() bool { return !isBlocked }) }
		client.MustPut(tenant, "a")
		for range versionCount {
			require.True(c, client.Write(tenant, "key", Write{PaddingBytes: valueBytes}).IsServed())
		}
		last := client.MustPut(tenant, "z")
		isBlocked = false
		require.NoError(c, stop())
		// Each run ends with its first page.
		changeCount := watch.countChanges()
		watch.AfterDelivery = func() {
			if c.Sleep(20 * time.Millisecond); watch.countChanges() > changeCount+1 {
				changeCount = watch.countChanges()
				c.Sleep(time.Second)
			}
		}
		runCount := 0
		for ; watch.GetResolved() < last.Timestamp; runCount++ {
			require.Less(c, runCount, 12, "the cursor does not advance within a key")
			_ = watch.Run(700 * time.Millisecond) // It ends by its duration.
		}
		require.GreaterOrEqual(c, runCount, versionCount*valueBytes>>20)
		require.Equal(c, versionCount+2, watch.countChanges())
	})
}

func TestWatchDeliversChangesThatLeaveTheLeadersMemory(t *testing.T) {
	runScenario(t, Config{Retention: 20 * time.Second, SegmentBytes: 4 << 20}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant(groupedNamePrefix)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{})
		client.Write(tenant, "large/", Write{PaddingBytes: 2 * wire.MaxPollBytes})
		var items []AtomicItem
		for index := range 50 {
			items = append(items, AtomicItem{Key: fmt.Sprint("group/", index), Write: Write{PaddingBytes: 30 << 10}})
		}
		require.True(c, client.WriteAtomic(tenant, 0, items[:5]...).IsServed())
		watch.waitUntilResolved(client.WriteAtomic(tenant, 0, items...).Timestamp)
		require.NoError(c, stop())
		require.Equal(c, 56, watch.countChanges(), "a change that was not in memory is lost")
	})
}

func TestWatchEndsWithItsTenantAndShowsNoSuccessor(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant := splitBetweenSkewedLeaders(c)
		byName := kvclient.TenantInfo{Name: tenant.Name}
		all, stopAll := newStartedWatch(c, kvclient.TenantInfo{}, kvclient.WatchQuery{})
		running, stop := newStartedWatch(c, byName, kvclient.WatchQuery{})
		resumed := c.NewClient().NewWatch(byName, kvclient.WatchQuery{})
		resumed.catchUp(1)
		since := c.NewClient().NewWatch(byName, kvclient.WatchQuery{Since: resumed.GetResolved()})
		client.MustPut(tenant, "slow")
		client.Write(tenant, "key", Write{Condition: wire.Condition_CONDITION_ABSENT, IdempotencyID: c.NewIdempotencyID()}) // It stores only a retry record.
		deletion := client.DeleteTenant(tenant)
		successor := client.MustCreateTenant(tenant.Name)
		all.waitUntilResolved(client.MustPut(successor, "key").Timestamp)
		require.NoError(c, resumed.Run(time.Minute))
		require.NoError(c, since.Run(time.Minute))
		require.NoError(c, stop())
		require.NoError(c, stopAll())
		for _, watch := range []*Watch{running, resumed, since} {
			last := watch.Events[len(watch.Events)-1]
			require.Equal(c, []any{kvclient.EventTenantDeleted, tenant.ID, 1}, []any{last.Type, last.TenantID, watch.countChanges()})
		}
		require.Equal(c, 2, all.countChanges())
		require.Equal(c, []kvclient.Event{
			{Type: kvclient.EventTenantDeleted, TenantID: tenant.ID, Timestamp: deletion.Timestamp},
			{Type: kvclient.EventTenantCreated, TenantID: successor.ID, TenantName: tenant.Name, Timestamp: successor.CreatedAt},
		}, all.listEvents(kvclient.EventTenantCreated, kvclient.EventTenantDeleted))
		err := client.openTenant(successor).Watch(t.Context(), resumed.Query, kvclient.Consumer{})
		require.Equal(c, wire.Code_CODE_HISTORY_CHANGED, wire.CodeOf(err))
	})
}

func TestDeletionEventIsAboveTheWritesOfUnwatchedShards(t *testing.T) {
	for name, keys := range map[string]struct{ watched, written string }{"first_shard": {"key", "slow"}, "last_shard": {"slow", "key"}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
				client, tenant := splitBetweenSkewedLeaders(c)
				watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{Key: []byte(keys.watched)})
				// The request of a deletion reaches only the watched shard.
				require.NoError(c, client.Do(&wire.Request{Operation: wire.Operation_OPERATION_FENCE, TenantId: uint64(tenant.ID), Key: []byte(keys.watched)}).Err())
				c.Sleep(5 * time.Second)
				resolvedCount := len(watch.listEvents(kvclient.EventResolved))
				c.Sleep(5 * time.Second)
				lastWrite := client.MustPut(tenant, keys.written)
				require.Empty(c, watch.listEvents(kvclient.EventTenantDeleted), "a shard of the tenant still accepts writes")
				require.Greater(c, len(watch.listEvents(kvclient.EventResolved)), resolvedCount, "the consumer would take the stream for broken")
				client.DeleteTenant(tenant)
				c.WaitUntil("the watch ends", func() bool { return len(watch.listEvents(kvclient.EventTenantDeleted)) > 0 })
				require.NoError(c, stop())
				require.Greater(c, watch.Events[len(watch.Events)-1].Timestamp, lastWrite.Timestamp)
			})
		})
	}
}

func TestPartitionsDivideAnInitialScanOfAllTenants(t *testing.T) {
	runScenario(t, Config{ShardCount: 4, Retention: 20 * time.Second}, func(c *Cluster) {
		client := c.NewClient()
		var tenants []kvclient.TenantInfo
		for index := range 9 {
			tenants = append(tenants, client.MustCreateTenant(fmt.Sprint("tenant-", index)))
			client.MustPut(tenants[index], "key")
			client.MustPut(tenants[index], "key")
		}
		client.DeleteTenant(tenants[8])
		c.Sleep(3 * time.Second)
		var cursor string
		require.Error(c, client.session.Watch(t.Context(), kvclient.WatchQuery{WithInitialScan: true}, kvclient.Consumer{Deliver: func(events []kvclient.Event) error {
			cursor = events[0].Cursor
			return errNoResponse
		}}))
		cursors, err := kvclient.PartitionCursor(cursor, 3)
		require.NoError(c, err)
		require.Len(c, cursors, 3)
		for _, tenant := range tenants[:8] {
			client.MustPut(tenant, "later")
		}
		counts := map[keyspace.TenantID]int{}
		for _, cursor := range cursors {
			watch := client.NewWatch(kvclient.TenantInfo{}, kvclient.WatchQuery{Cursor: cursor})
			watch.recorder.NeedsScan, watch.recorder.Add = true, func(*history.Record) {} // The history has no form for a partition.
			watch.catchUp(client.session.Timestamp())
			require.Len(c, watch.listEvents(kvclient.EventTenantCreated), 8)
			require.Positive(c, watch.countChanges())
			for _, event := range watch.listEvents(kvclient.EventPut) {
				counts[event.TenantID]++
			}
		}
		require.Equal(c, map[keyspace.TenantID]int{1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2, 7: 2, 8: 2}, counts)
	})
}

func TestHoldKeepsACursorBeyondTheRetentionAndFollowsIt(t *testing.T) {
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		unheld := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{})
		unheld.catchUp(1)
		held, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{Hold: 16 * time.Second})
		first := client.MustPut(tenant, "key")
		c.WaitUntil("the hold moves", func() bool { return client.ReadWatermark(tenant).Timestamp > first.Timestamp })
		require.NoError(c, stop())
		client.MustPut(tenant, "key")
		last := client.MustPut(tenant, "key")
		c.Sleep(15 * time.Second)
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, wire.CodeOf(unheld.Run(time.Second)))
		held.catchUp(last.Timestamp)
		require.Equal(c, 3, held.countChanges())
		c.Sleep(5 * time.Second) // The earlier cursors have then had their hold.
		require.Len(c, listSnapshots(client), 1, "a resumed watch has left its earlier snapshot")
	})
}

func listSnapshots(client *Client) []kvclient.Snapshot {
	snapshots, err := client.session.ListSnapshots(context.Background())
	require.NoError(client.cluster, err)
	return snapshots
}

// A client reopens its stream from the last cursor that it has received, which its application may not have saved.
func TestHoldKeepsASavedCursorAcrossReconnections(t *testing.T) {
	const hold = 40 * time.Second
	for name, test := range map[string]struct{ lag, runDuration, downtime time.Duration }{
		"current": {runDuration: 30 * time.Second, downtime: hold - 2*time.Second},
		"lagging": {lag: 2 * hold, runDuration: 15 * time.Second, downtime: hold / 2},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				start := client.CreateSnapshot(tenant, time.Hour, 0)
				client.MustPut(tenant, "key")
				c.Sleep(test.lag)
				reconnecting := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Since: start.Timestamp, Hold: hold})
				reconnecting.catchUp(client.MustPut(tenant, "key").Timestamp)
				mustRelease(client, start)
				for end := c.now + test.runDuration; c.now < end; {
					reconnecting.catchUp(1)
				}
				c.Sleep(test.downtime)
				saved := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Cursor: reconnecting.Events[0].Cursor})
				saved.recorder.Resolved = start.Timestamp
				saved.catchUp(start.Timestamp + 1)
				require.Equal(c, 2, saved.countChanges())
			})
		})
	}
}

func TestHoldFollowsAWatchThatKeepsReconnecting(t *testing.T) {
	const hold = 16 * time.Second
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		watch := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Hold: hold})
		for range 80 {
			watch.catchUp(1)
			snapshots := listSnapshots(client)
			require.LessOrEqual(c, len(snapshots), 11, "each of five renewal intervals leaves at most two snapshots")
			require.Less(c, watch.GetResolved().Sub(snapshots[0].Timestamp), 3*hold)
		}
	})
}

func TestRestartsFromOneCursorLeaveFewSnapshots(t *testing.T) {
	const hold = 80 * time.Second
	for name, downtime := range map[string]time.Duration{"at once": 0, "after the renewal was due": hold / 2} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				first := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Hold: hold})
				first.catchUp(1)
				saved := first.Events[0]
				unrelated := client.CreateSnapshot(tenant, hold*5/4+downtime, saved.Timestamp)
				c.Sleep(downtime)
				for range 40 {
					restarted := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Cursor: saved.Cursor, Hold: hold})
					restarted.recorder.Resolved = saved.Timestamp
					restarted.catchUp(saved.Timestamp + 1)
					require.LessOrEqual(c, len(listSnapshots(client)), 11)
				}
				require.True(c, slices.ContainsFunc(listSnapshots(client), func(s kvclient.Snapshot) bool { return s.ID == unrelated.SnapshotID }),
					"a watch has replaced a snapshot that belongs to no hold")
				c.Sleep(2 * hold) // The final check of the cleanup needs the snapshots to expire.
			})
		})
	}
}

func TestWatchWithAHoldResumesBeforeTheDeletionOfItsTenant(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{ProgressInterval: 50 * time.Millisecond})
		require.NoError(c, stop())
		client.DeleteTenant(tenant)
		c.Sleep(time.Second)
		watch.AfterDelivery = func() { c.Sleep(time.Second) } // A resolved event is then due before the deletion's.
		require.NoError(c, watch.Run(time.Minute))
		query := kvclient.WatchQuery{Cursor: watch.Query.Cursor, Hold: time.Minute}
		var last kvclient.Event
		require.NoError(c, client.openTenant(tenant).Watch(t.Context(), query, kvclient.Consumer{Deliver: func(events []kvclient.Event) error {
			last = events[len(events)-1]
			return nil
		}}))
		require.Equal(c, kvclient.EventTenantDeleted, last.Type)
	})
}

func TestWatchesBeyondTheLimitOfAKeyAdvance(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		query, stops := kvclient.WatchQuery{Key: []byte("key"), ProgressInterval: 10 * time.Second}, []func() error{}
		for range 1024 {
			stops = append(stops, client.NewWatch(tenant, query).Start())
		}
		c.Sleep(time.Second)
		query.ProgressInterval = time.Second
		excess, stop := newStartedWatch(c, tenant, query)
		c.Sleep(5 * time.Second)
		require.Less(c, c.Now().Timestamp().Sub(excess.GetResolved()), 2*time.Second)
		excess.waitUntilResolved(client.MustPut(tenant, "key").Timestamp)
		require.Equal(c, 1, excess.countChanges())
		for _, stop := range append(stops, stop) {
			require.NoError(c, stop())
		}
	})
}

// Over HTTP and gRPC, the buffers of the connection take the events of a consumer that has stopped reading.
func TestHoldKeepsTheCursorOfAConsumerThatStallsBehindABuffer(t *testing.T) {
	const hold = 40 * time.Second
	runScenario(t, Config{}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		buffered, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{Hold: hold})
		c.Sleep(hold/4 - time.Second) // The last cursor before a renewal is the first that the hold passes.
		resumed := c.NewClient().NewWatch(tenant, kvclient.WatchQuery{Cursor: buffered.Query.Cursor})
		resumed.recorder.Resolved = buffered.GetResolved()
		client.MustPut(tenant, "key")
		last := client.MustPut(tenant, "key")
		c.Sleep(hold - time.Second)
		require.NoError(c, stop())
		c.Sleep(hold / 2)
		resumed.catchUp(last.Timestamp)
		require.Equal(c, 2, resumed.countChanges())
	})
}

func TestWatchCatchesUpUnderARateLimit(t *testing.T) {
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client, tenant, _ := createTenantWithKey(c)
		first, last := client.MustPut(tenant, "key"), client.MustPut(tenant, "key")
		setTenantLimit(client, tenant, 1)
		c.Sleep(5 * time.Second)
		watch, stop := newStartedWatch(c, tenant, kvclient.WatchQuery{Since: first.Timestamp, StartTimeout: time.Minute})
		c.Sleep(15 * time.Second)
		require.NoError(c, stop())
		require.GreaterOrEqual(c, watch.GetResolved(), last.Timestamp, "polls that cannot advance take the whole rate limit")
		setTenantLimit(client, tenant, 0)
	})
}

// Stalled consumers of the same tenant hold all of its memory for large data.
func TestWatchCatchesUpWithoutMemoryForAPage(t *testing.T) {
	const keyCount = 100
	runScenario(t, Config{Retention: time.Minute}, func(c *Cluster) {
		client := c.NewClient()
		tenant := client.MustCreateTenant("a")
		first := client.MustPut(tenant, "first")
		for index := range keyCount {
			require.True(c, client.Write(tenant, fmt.Sprint(index), Write{PaddingBytes: 2 << 10}).IsServed())
		}
		last := client.MustPut(tenant, "last")
		for _, query := range []kvclient.WatchQuery{{Since: first.Timestamp - 1}, {Since: last.Timestamp, WithInitialScan: true}} {
			watch := client.NewWatch(tenant, query)
			watch.Reserve = func(byteCount int64) (func(), error) {
				if byteCount > admission.SmallBytes {
					return nil, wire.Errorf(wire.Code_CODE_OVERLOADED, "no memory for %d bytes", byteCount)
				}
				return func() {}, nil
			}
			require.Equal(c, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(watch.Run(time.Second)))
			require.Len(c, watch.listEvents(kvclient.EventPut), keyCount+2)
		}
	})
}

func TestWatchOfIdleShardsCausesNoRaftEntry(t *testing.T) {
	runScenario(t, Config{ShardCount: 8}, func(c *Cluster) {
		c.NewClient().MustCreateTenant("a")
		c.Sleep(20 * time.Second)
		listAppliedIndexes := func() (indexes []uint64) {
			shards, err := c.Nodes[0].instance.components.Engine.LoadShards()
			require.NoError(c, err)
			for _, shard := range shards[1:] { // The catalog logs its safe point.
				indexes = append(indexes, shard.State.AppliedIndex)
			}
			return indexes
		}
		before := listAppliedIndexes()
		require.Len(c, before, 8)
		watch, stop := newStartedWatch(c, kvclient.TenantInfo{}, kvclient.WatchQuery{})
		for range 200 {
			c.Sleep(100 * time.Millisecond)
			require.Less(c, c.Now().Timestamp().Sub(watch.GetResolved()), 1400*time.Millisecond)
		}
		require.NoError(c, stop())
		require.Equal(c, before, listAppliedIndexes(), "a poll has caused an entry")
	})
}

func TestScansAndWatchesContinueEachOthersCursors(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant := splitBetweenSkewedLeaders(c)
		read := Read{Cursor: new(string), PageSize: 1}
		client.MustPut(tenant, "slow")
		scanned := client.Scan(tenant, "", "", read)[0]
		watch := client.NewWatch(tenant, kvclient.WatchQuery{Cursor: *read.Cursor})
		watch.recorder.Resolved = scanned.Timestamp
		watch.catchUp(c.NewClient().MustPut(tenant, "slow").Timestamp)
		require.Equal(c, 1, watch.countChanges())
		client.MustMerge(tenant.ID, "key", "slow")
		client.MustPut(tenant, "tail")
		pages := client.Scan(tenant, "", "", Read{Cursor: &watch.Query.Cursor, Since: watch.GetResolved()})
		require.Len(c, pages[len(pages)-1].Items, 1, "%s", pages[len(pages)-1])
	})
}

// A scan at an old timestamp gives a cursor of the successor's lineage that is below the deposed leader's ceiling.
func TestDeposedLeaderRefusesNoCursorOfItsSuccessor(t *testing.T) {
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		client, tenant, leader := createTenantWithKey(c)
		descriptor, _ := c.Locate(tenant.ID, "key")
		request := &wire.Request{
			Operation: wire.Operation_OPERATION_POLL, TenantId: uint64(tenant.ID), ShardId: descriptor.ShardId, TimeoutMs: 300, AllowLease: true,
			Since: uint64(tenant.CreatedAt), At: uint64(tenant.CreatedAt), Poll: &wire.Poll{}, Evidence: &wire.Evidence{},
		}
		resume := leader.freeze()
		c.Partition(leader)
		client.MustPut(tenant, "key")
		request.Evidence = client.Do(request.CloneVT()).Evidence
		require.NotZero(c, request.Evidence.GetLineageId())
		resume()
		response, err := clientCaller{client}.Call(t.Context(), leader.address, request)
		require.NoError(c, err)
		require.NotEqual(c, wire.Code_CODE_HISTORY_CHANGED, response.Code, "a deposed leader has refused a valid cursor")
	})
}

func TestRebuildEndsACursor(t *testing.T) {
	runScenario(t, Config{NodeCount: 6, Retention: time.Minute}, func(c *Cluster) {
		c.monitor.rebuilds.mayRefuseReads = true
		client, tenant, leader := createTenantWithKey(c)
		watch := client.NewWatch(tenant, kvclient.WatchQuery{})
		watch.catchUp(1)
		descriptor, _ := c.Locate(tenant.ID, "key")
		lost := c.listFollowers(descriptor, leader)
		for _, node := range lost {
			node.WipeDisk()
		}
		c.WaitUntil("the shard is rebuilt", func() bool {
			_, err := client.Rebuild(true, lost...)
			return err == nil
		})
		require.Equal(c, wire.Code_CODE_BELOW_WATERMARK, wire.CodeOf(watch.Run(time.Minute)))
	})
}

// The consumer fails before it saves another cursor. The saved one names a snapshot that a restart replaces, one that is due for renewal, or none.
func TestRestartsFromAnyCursorLeaveFewSnapshots(t *testing.T) {
	const hold = 16 * time.Second
	for name, test := range map[string]struct{ firstHold, runDuration, downtime time.Duration }{
		"replaced": {firstHold: hold},
		"due":      {firstHold: hold, runDuration: 2 * hold, downtime: hold / 4},
		"unnamed":  {},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, Config{}, func(c *Cluster) {
				client, tenant, _ := createTenantWithKey(c)
				foreign, err := client.openTenant(tenant).CreateSnapshot(t.Context(), hold+hold/4, kvclient.OptionalTimestamp{}, false) // It resembles a hold's.
				require.NoError(c, err)
				first := client.NewWatch(tenant, kvclient.WatchQuery{Since: foreign.Timestamp, Hold: test.firstHold})
				_ = first.Run(test.runDuration + 300*time.Millisecond) // It ends by its duration.
				saved := first.Events[0]
				if test.runDuration > 0 {
					saved = first.Events[len(first.Events)-1]
				}
				last := client.MustPut(tenant, "key")
				c.Sleep(test.downtime)
				for end := c.now + 2*hold; c.now < end; c.Sleep(200 * time.Millisecond) {
					err := client.openTenant(tenant).Watch(t.Context(), kvclient.WatchQuery{Cursor: saved.Cursor, Hold: hold},
						kvclient.Consumer{Deliver: func([]kvclient.Event) error { return errNoResponse }})
					require.ErrorIs(c, err, errNoResponse)
					snapshots := listSnapshots(client)
					require.LessOrEqual(c, len(snapshots), 11, "each restart leaves a snapshot")
					if c.Now().Timestamp() < foreign.ExpiresAt.Add(-time.Second) {
						require.Equal(c, foreign.ID, snapshots[0].ID, "a watch has deleted the snapshot that it started from")
					}
				}
				c.Sleep(hold - time.Second)
				repaired := client.NewWatch(tenant, kvclient.WatchQuery{Cursor: saved.Cursor})
				repaired.recorder.Resolved = saved.Timestamp
				repaired.catchUp(last.Timestamp)
				require.Equal(c, 1, repaired.countChanges())
			})
		})
	}
}
