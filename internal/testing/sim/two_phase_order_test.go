package sim

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

// swapLeaders gives the fast clock to the shard of "z".
func (f *twoPhaseFixture) swapLeaders() {
	f.client.MustLead(f.tenant.ID, "a", f.Nodes[1])
	f.client.MustLead(f.tenant.ID, "z", f.Nodes[0])
	f.Sleep(2 * time.Second)
}

// The transaction locks "z" at the highest timestamp of its shards, and gets the lock on "a" only after a put of "y".
func TestCurrentReadOfOneShardShowsNoTransactionWithoutAnEarlierPut(t *testing.T) {
	ctx, start := context.Background(), []byte("y")
	for name, countKeys := range map[string]func(*kvclient.Tenant) (int, error){
		"multi-get": func(tenant *kvclient.Tenant) (count int, err error) {
			results, err := tenant.MultiGet(ctx, [][]byte{[]byte("y"), []byte("z")}, kvclient.ReadOptions{})
			for _, result := range results {
				if result.Found {
					count++
				}
			}
			return count, err
		},
		"scan": func(tenant *kvclient.Tenant) (int, error) {
			page, err := tenant.ScanPage(ctx, kvclient.ScanQuery{Start: start}, kvclient.ReadOptions{})
			return len(page.Items), err
		},
		"count": func(tenant *kvclient.Tenant) (int, error) {
			count, err := tenant.CountPage(ctx, kvclient.CountQuery{Start: start}, kvclient.ReadOptions{})
			return int(count.KeyCount), err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
				f.swapLeaders()
				a := f.beginAttempt()
				a.prepare(makePutStep("a"))
				waitForCommit := f.start(func() {
					_, err := f.transact(kvclient.Transaction{Items: makePuts("a", "z")})
					require.NoError(f, err)
				})
				wait := f.start(func() {
					count, err := countKeys(f.openTenant())
					require.NoError(f, err)
					require.Contains(f, []int{0, 2}, count, "a read showed a transaction, and omitted an earlier put")
				})
				f.put("y")
				a.resolve("a", 0)
				waitForCommit()
				wait()
			})
		})
	}
}

func TestOutdatedReadIsAConflictBeforeAFailedCondition(t *testing.T) {
	for _, otherKeys := range [][]string{nil, {"n", "x"}} {
		for _, keys := range [][2]string{{"a", "z"}, {"z", "a"}} {
			readKey, counterKey := keys[0], keys[1]
			t.Run(fmt.Sprint(readKey, len(otherKeys)), func(t *testing.T) {
				runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
					f.client.MustSplit(f.tenant.ID, "x")
					f.client.MustSplit(f.tenant.ID, "y")
					payment := kvclient.Transaction{
						Items:    append(makePuts(otherKeys...), makeAddition(counterKey, -1, new(int64))),
						ReadKeys: [][]byte{[]byte(readKey)}, ReadTimestamp: f.put(readKey), IdempotencyKey: "payment",
					}
					current := f.put(readKey)
					_, err := f.transact(payment)
					require.Equal(f, wire.Code_CODE_CONFLICT, wire.CodeOf(err), "a condition from an outdated read was reported: %v", err)
					payment.ReadTimestamp = current
					_, err = f.transact(payment)
					require.Equal(f, wire.Code_CODE_CONDITION_FAILED, wire.CodeOf(err), err)
					f.put(readKey) // No lock remains.
				})
			})
		}
	}
}

func TestRepeatIsNotRefusedWhileTheFirstCallCanCommit(t *testing.T) {
	runTwoPhase(t, Config{Retention: 2 * time.Second}, func(f *twoPhaseFixture) {
		readAt := f.put("y")
		f.WaitUntil("the watermark passes the read", func() bool {
			f.put("y1")
			return f.client.Do(&wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: uint64(f.tenant.ID), Key: []byte("y")}).Watermark > uint64(readAt)
		})
		a := f.beginAttempt()
		wait := f.start(func() {
			response := f.client.Do(&wire.Request{
				Operation: wire.Operation_OPERATION_TRANSACT, TenantId: uint64(f.tenant.ID), Key: []byte("a"), RequestId: a.request.RequestId, ReadTimestamp: uint64(readAt),
				Steps: []*wire.TransactionStep{makePutStep("a"), {Operation: wire.Operation_OPERATION_GET, Key: []byte("y"), IsRead: true}, makePutStep("z")},
			})
			require.NoError(f, response.Err(), "a repeat was refused, and the first call committed")
			require.Equal(f, a.commit, response.Timestamp)
		})
		f.Sleep(time.Second)
		a.prepare(makePutStep("z"))
		a.prepare(makePutStep("a"))
		a.admit("z")
		a.mustCommit()
		wait()
	})
}

// The group's shard has the fast clock, so each transaction commits at the timestamp of the measurement that its lock has requested.
func TestTransactionAcrossShardsCountsOnceInItsGroup(t *testing.T) {
	const valueCount, valueBytes = 9, keyspace.MaxGroupBytes/9 - 1000
	runScenario(t, slowMaintenanceConfig, func(c *Cluster) {
		skewClocks(c, c.Nodes[0])
		client, ctx := c.NewClient(), context.Background()
		info, err := client.createTenant(ctx, groupedNamePrefix) // The history omits this tenant, so it is deleted before the read-back.
		require.NoError(c, err)
		client.MustSplit(info.ID, "m")
		client.MustLead(info.ID, "a/", c.Nodes[0])
		client.MustLead(info.ID, "z/", c.Nodes[1])
		c.Sleep(2 * time.Second)
		for index := range valueCount + 1 {
			items := makePuts(fmt.Sprint("a/", index), "z/0")
			items[0].Value = make([]byte, valueBytes)
			if _, err := client.clone().openTenant(info).Transact(ctx, &kvclient.Transaction{Items: items}); index < valueCount {
				require.NoError(c, err, "a transaction counted twice")
			} else {
				require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, wire.CodeOf(err))
			}
			c.Sleep(time.Second)
		}
		_, err = client.session.DeleteTenant(ctx, info.Name, info.ID)
		require.NoError(c, err)
	})
}

func TestSnapshotOmitsAPutThatBeginsAfterItsCreation(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		for _, create := range []func(context.Context, time.Duration, kvclient.OptionalTimestamp, bool) (kvclient.Snapshot, error){
			f.openTenant().CreateSnapshot, f.client.clone().session.CreateSnapshot,
		} {
			snapshot, err := create(context.Background(), time.Second, kvclient.OptionalTimestamp{}, false)
			require.NoError(f, err)
			require.Greater(f, f.put("z"), snapshot.Timestamp, "a snapshot contains a later put")
			f.Sleep(2 * time.Second)
		}
	})
}

// The retry record of a failed transaction passes the lock on its primary key, and is still uncommitted when the get arrives.
func TestCurrentReadDoesNotMoveBelowARetryRecord(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		setClockOffsets(f.Nodes, 0)
		f.Sleep(2 * time.Second)
		a := f.beginAttempt()
		a.prepare(makePutStep("z"))
		for _, follower := range listOthers(f.Cluster, f.Nodes[1]) {
			f.GetLink(f.Nodes[1], follower).Delay = 45 * time.Millisecond
		}
		f.Go(func() {
			id := fmt.Appendf(nil, "%016d", f.NewIdempotencyID())
			a.send(&wire.Request{
				Operation: wire.Operation_OPERATION_DECIDE, Key: []byte("z"), RequestId: id, FirstAttempt: a.request.FirstAttempt,
				Steps: []*wire.TransactionStep{makePutStep("z")}, Attempt: &wire.Attempt{Id: id, PrimaryKey: []byte("z"), FailedStep: new(uint32)},
			})
		})
		f.Sleep(5 * time.Millisecond)
		a.prepare(makePutStep("a"))
		a.admit("z")
		a.mustCommit()
		response := f.client.Do(&wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: uint64(f.tenant.ID), Key: []byte("z")})
		require.Equal(f, a.commit, response.VersionTimestamp, "a current read missed an acknowledged transaction")
	})
}

func TestRepeatedFailureIsAboveTheWriteThatCausedIt(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		f.swapLeaders()
		cause, transaction := f.put("z"), &kvclient.Transaction{Items: makePuts("a", "z"), IdempotencyKey: "shipment"}
		transaction.Items[1].IfAbsent = true
		for range 2 {
			tenant := f.openTenant()
			_, err := tenant.Transact(context.Background(), transaction)
			require.Equal(f, wire.Code_CODE_CONDITION_FAILED, wire.CodeOf(err))
			require.Greater(f, tenant.GetSessionTimestamp(), cause, "a failure precedes its cause")
		}
	})
}

// With equal clocks, the shards issue the same timestamps within a millisecond.
func TestTransactionSharesItsTimestampWithNoWriteOfItsShards(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		setClockOffsets(f.Nodes, 0)
		f.Sleep(2 * time.Second)
		timestamps := map[string][]hlc.Timestamp{}
		f.runBesideCallers(12, func(tenant *kvclient.Tenant, callIndex int) {
			prefixes := [][]string{{"a"}, {"z"}, {"a", "z"}}[callIndex%3]
			var items []kvclient.TransactionItem
			for _, prefix := range prefixes {
				items = append(items, makePuts(fmt.Sprint(prefix, callIndex))...)
			}
			result, err := tenant.Transact(context.Background(), &kvclient.Transaction{Items: items})
			require.NoError(f, err)
			for _, prefix := range prefixes {
				require.NotContains(f, timestamps[prefix], result.Timestamp, "two writes of a shard have one timestamp")
				timestamps[prefix] = append(timestamps[prefix], result.Timestamp)
			}
		}, func() { f.Sleep(100 * time.Millisecond) })
	})
}

func TestShardAdmitsNoTimestampThatItMayHaveUsed(t *testing.T) {
	for name, change := range map[string]func(*twoPhaseFixture){
		"same_leader": func(*twoPhaseFixture) {},
		"new_leader":  func(f *twoPhaseFixture) { f.client.MustLead(f.tenant.ID, "z", f.Nodes[2]) },
		"split":       func(f *twoPhaseFixture) { f.client.MustSplit(f.tenant.ID, "x") },
	} {
		t.Run(name, func(t *testing.T) {
			runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
				a := f.beginAttempt()
				a.prepare(makePutStep("z"))
				a.prepare(makePutStep("a"))
				a.commit = uint64(f.put("b"))
				require.Equal(f, wire.Code_CODE_LOCKED, a.decide(), "two writes of a shard have one timestamp")
				a.resolve("z", 0)

				a = f.beginAttempt()
				a.prepare(makePutStep("z"))
				used := f.put("y")
				change(f)
				require.Equal(f, wire.Code_CODE_LOCKED, f.client.Do(&wire.Request{
					Operation: wire.Operation_OPERATION_ADMIT, TenantId: uint64(f.tenant.ID), Key: []byte("z"), After: uint64(used), Attempt: a.request.Attempt,
				}).Code, "two writes of a shard have one timestamp")
				a.resolve("z", 0)
			})
		})
	}
}

// The timestamps that a fast leader accepts from a client reach all tenants of its shard, and through them the slower leaders.
func TestFutureReadDelaysNoRequestOnASlowerLeader(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		f.get("a", kvclient.ReadOptions{At: kvclient.Explicit(f.Now().Add(2 * time.Second).Timestamp())})
		tenant, startedAt := f.openTenant(), f.now
		for _, key := range []string{"b", "z"} {
			_, err := tenant.Write(context.Background(), kvclient.Write{Key: []byte(key)})
			require.NoError(f, err)
		}
		require.Less(f, f.now-startedAt, maxOffset, "a read at a future time delayed another session")
	})
}
