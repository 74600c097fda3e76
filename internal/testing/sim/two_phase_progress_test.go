package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/task"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

var slowSyncConfig = Config{Retention: 20 * time.Second, CacheBytes: 1 << 20, SyncLatency: 10 * time.Millisecond}

// runBesideCallers calls action while each of callerCount callers repeats call.
func (f *twoPhaseFixture) runBesideCallers(callerCount int, call func(tenant *kvclient.Tenant, callIndex int), action func()) {
	isDone, callCount := false, 0
	task.RunParallel(&f.driver, callerCount+1, callerCount+1, func(index int) {
		if index == callerCount {
			defer func() { isDone = true }()
			f.Sleep(200 * time.Millisecond)
			action()
			return
		}
		for tenant := f.openTenant(); !isDone; f.Sleep(task.RandomDuration(&f.driver, 2*time.Millisecond)) {
			callCount++
			call(tenant, callCount)
		}
	})
}

func (f *twoPhaseFixture) putExpiring(key string) hlc.Timestamp {
	version, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte(key), Value: []byte("0"), Expiry: kvclient.Expiry{TTL: time.Second, HasTTL: true}})
	require.NoError(f, err)
	return version
}

func (f *twoPhaseFixture) requireExpiry(key string) {
	f.Sleep(time.Second + maxExpiryDelay)
	require.Zero(f, f.get(key, kvclient.ReadOptions{}).ExpiresAt, "key %q has not expired while it was in use", key)
}

func TestBusyCounterExpires(t *testing.T) {
	runTwoPhase(t, slowSyncConfig, func(f *twoPhaseFixture) {
		f.putExpiring("z")
		f.runBesideCallers(16, func(tenant *kvclient.Tenant, _ int) {
			_, err := tenant.Transact(context.Background(), &kvclient.Transaction{Items: []kvclient.TransactionItem{makeAddition("z", 1, nil)}})
			require.NoError(f, err)
		}, func() { f.requireExpiry("z") })
	})
}

func TestKeyExpiresWhileTransactionsCheckIt(t *testing.T) {
	runTwoPhase(t, slowSyncConfig, func(f *twoPhaseFixture) {
		check := kvclient.TransactionItem{AtomicItem: kvclient.AtomicItem{IsCheck: true, Write: kvclient.Write{Key: []byte("z"), IfMatch: kvclient.Explicit(f.putExpiring("z"))}}}
		f.runBesideCallers(16, func(tenant *kvclient.Tenant, callIndex int) {
			_, err := tenant.Transact(context.Background(), &kvclient.Transaction{Items: append(makePuts(fmt.Sprint("a", callIndex)), check)})
			require.Contains(f, []wire.Code{wire.Code_CODE_OK, wire.Code_CODE_CONDITION_FAILED}, wire.CodeOf(err))
		}, func() { f.requireExpiry("z") })
	})
}

func TestDeletedTenantDelaysNoExpiryAfterALeaderChange(t *testing.T) {
	runScenarioWithSeeds(t, 1, Config{Retention: 40 * time.Second, SegmentBytes: 4 << 20}, func(c *Cluster) {
		client, deleted, leader := createTenantWithKey(c)
		kept, writes := client.MustCreateTenant("b"), make([]kvclient.Write, 25_000)
		for index := range writes {
			writes[index] = kvclient.Write{Key: fmt.Append(nil, "expiring-", index), Expiry: kvclient.Expiry{TTL: 10 * time.Second, HasTTL: true}}
		}
		for batch := range slices.Chunk(writes, 1000) {
			require.Zero(c, client.openTenant(deleted).WriteBulk(context.Background(), batch))
		}
		require.True(c, client.DeleteTenant(deleted).IsServed())
		c.Sleep(20 * time.Second)
		client.MustLead(kept.ID, "key", listOthers(c, leader)[0])
		requireTimelyExpiry(c, kept, "key", putWithTTL(client, kept, "key", time.Second), maxExpiryDelay)
	})
}

func TestCurrentReadsAndTransactionsAcrossShardsProgress(t *testing.T) {
	runTwoPhase(t, Config{Retention: 20 * time.Second, SyncLatency: 2 * time.Millisecond}, func(f *twoPhaseFixture) {
		for _, node := range f.Nodes {
			node.SetClockOffset(0)
		}
		f.Sleep(2 * time.Second)
		const accountCount = 10
		var keys [][]byte
		for index := range accountCount {
			keys = append(keys, fmt.Append(nil, "a", index), fmt.Append(nil, "z", index))
		}
		ctx, commitCount := context.Background(), 0
		f.runBesideCallers(12, func(tenant *kvclient.Tenant, callIndex int) {
			items := []kvclient.TransactionItem{makeAddition(fmt.Sprint("a", callIndex%accountCount), 1, nil), makeAddition(fmt.Sprint("z", callIndex*7%accountCount), -1, nil)}
			_, err := tenant.Transact(ctx, &kvclient.Transaction{Items: items})
			require.NoError(f, err, "readers have starved a transaction")
			commitCount++
		}, func() {
			for range 4 {
				timeoutContext, cancel := f.driver.WithTimeout(ctx, 500*time.Millisecond)
				_, err := f.openTenant().MultiGet(timeoutContext, keys, kvclient.ReadOptions{})
				require.NoError(f, err, "transactions have starved a multi-get")
				_, err = f.openTenant().ScanPage(timeoutContext, kvclient.ScanQuery{Prefix: []byte("z")}, kvclient.ReadOptions{})
				require.NoError(f, err, "transactions have starved a scan")
				cancel()
			}
		})
		require.Positive(f, commitCount)
	})
}

// startLockedTransaction sends a transaction on "b" and "z" beside the script.
func (f *twoPhaseFixture) startLockedTransaction(tenant *kvclient.Tenant, timeout time.Duration, finish func(error)) (wait func()) {
	return f.start(func() {
		ctx, cancel := f.driver.WithTimeout(context.Background(), timeout)
		defer cancel()
		_, err := tenant.Transact(ctx, &kvclient.Transaction{Items: makePuts("b", "z")})
		finish(err)
	})
}

func TestTransactionWaitsForLocksForHalfOfItsTimeout(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a := f.prepareBoth()
		waitForLong := f.startLockedTransaction(f.openTenant(), 30*time.Second, func(err error) { require.NoError(f, err, "a transaction ignored its timeout") })
		f.startLockedTransaction(f.openTenant(), 12*time.Second, func(err error) { require.Equal(f, wire.Code_CODE_OVERLOADED, wire.CodeOf(err)) })()
		a.mustCommit()
		waitForLong()
	})
}

func TestLockTimeoutGetsNoOtherPutRefused(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a, tenant := f.prepareBoth(), f.openTenant()
		f.startLockedTransaction(tenant, time.Second, func(err error) {
			require.Equal(f, wire.Code_CODE_OVERLOADED, wire.CodeOf(err))
			_, err = tenant.Write(context.Background(), kvclient.Write{Key: []byte("c")})
			require.NoError(f, err, "a lock timeout got an unrelated put refused")
		})()
		a.mustCommit()
	})
}

// separateShards moves the shard of "z" until it has one node in common with that of "a", and returns the other nodes of the latter.
func (f *twoPhaseFixture) separateShards() (primaryNodes []*Node) {
	primary, _ := f.Locate(f.tenant.ID, "a")
	for _, member := range primary.Replicas[:2] {
		primaryNodes = append(primaryNodes, f.FindNode(member.Node()))
		added := f.listNonMembers(primary)[0]
		f.client.MustChange(f.tenant.ID, "z", func(d *wire.Descriptor) bool { return d.IsStable() && d.FindByNode(member.Node()) == nil }, func(d *wire.Descriptor) error {
			for _, node := range f.listNonMembers(d) {
				if primary.FindByNode(node.ID()) == nil && f.config.getZone(node.index) == f.config.getZone(f.FindNode(member.Node()).index) {
					added = node
				}
			}
			return f.client.ChangeReplicas(d, added.ID(), member.Node())
		})
	}
	return primaryNodes
}

func TestStuckLockBlocksNoOtherKeyOfAWaitingTransaction(t *testing.T) {
	runTwoPhase(t, Config{NodeCount: 9, RepairDelay: time.Hour, Retention: time.Minute}, func(f *twoPhaseFixture) {
		primaryNodes, readAt := f.separateShards(), f.put("x")
		f.prepareBoth()
		later := f.beginAttempt()
		f.Partition(primaryNodes...)
		f.Sleep(2 * time.Second)
		wait := f.start(func() {
			_, err := f.transact(kvclient.Transaction{Items: makePuts("n"), ReadRanges: []kvclient.KeyRange{{Start: []byte("x")}}, ReadTimestamp: readAt})
			require.Equal(f, wire.Code_CODE_UNAVAILABLE, wire.CodeOf(err), err)
		})
		startedAt := f.now
		f.put("y")
		require.Less(f, f.now-startedAt, time.Second, "a stuck lock blocked another key")
		later.prepare(makePutStep("y"))
		require.Less(f, f.now-startedAt, time.Second, "a stuck lock blocked another key")
		wait()
	})
}

func TestStuckLockStopsNoCleanupOfOtherKeys(t *testing.T) {
	runTwoPhase(t, Config{NodeCount: 9, RepairDelay: time.Hour, Retention: 2 * time.Second}, func(f *twoPhaseFixture) {
		primaryNodes := f.separateShards()
		a := f.prepareBoth()
		f.Partition(primaryNodes...)
		f.Sleep(2 * time.Second)
		for range 15 {
			f.put("y")
			f.Sleep(time.Second)
		}
		watermark := a.send(&wire.Request{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, Key: []byte("y")}).Watermark
		require.Greater(knownissue.ExpectFailure(t), watermark, a.commit)
	})
}

// timeBesideSlowLock returns how long write takes while waiter is blocked by the lock on "z" of a running attempt.
func (f *twoPhaseFixture) timeBesideSlowLock(waiter func() error, write kvclient.Transaction) time.Duration {
	a := f.prepareBoth()
	wait := f.start(func() { require.NoError(f, waiter()) })
	f.Go(func() {
		f.Sleep(2 * time.Second)
		a.resolve("z", 0)
		a.resolve("a", 0)
	})
	startedAt := f.now
	_, err := f.transact(write)
	require.NoError(f, err)
	defer wait()
	return f.now - startedAt
}

func TestWaitingScanDelaysNoTransaction(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		require.Less(f, f.timeBesideSlowLock(func() error {
			_, err := f.openTenant().ScanPage(context.Background(), kvclient.ScanQuery{Start: []byte("x")}, kvclient.ReadOptions{})
			return err
		}, kvclient.Transaction{Items: makePuts("b", "y")}), time.Second, "a scan delayed a transaction on other keys")
	})
}

func TestSlowLockBlocksNoOtherKeyOfAWaitingTransaction(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		require.Less(f, f.timeBesideSlowLock(func() error {
			_, err := f.transact(kvclient.Transaction{Items: makePuts("y", "z")})
			return err
		}, kvclient.Transaction{Items: makePuts("y")}), time.Second)
	})
}

// The batch also has a later expiry, and two versions of the counter.
func TestCounterExpiresAfterALockThatOutlastsItsDelete(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		expiry := f.Now().Add(2 * time.Second).Timestamp()
		for index, key := range []string{"z", "y"} {
			write := kvclient.Write{Key: []byte(key), Value: []byte("0"), Expiry: kvclient.Expiry{At: kvclient.Explicit(expiry.Add(time.Duration(index) * time.Millisecond))}}
			_, err := f.openTenant().Write(context.Background(), write)
			require.NoError(f, err)
		}
		for range 3 {
			_, err := f.transact(kvclient.Transaction{Items: []kvclient.TransactionItem{makeAddition("z", 1, nil)}})
			require.NoError(f, err)
		}
		a := f.prepareBoth()
		f.Sleep(4*time.Second + wire.DefaultTimeout)
		a.resolve("z", 0)
		a.resolve("a", 0)
		f.requireExpiry("z")
	})
}

func TestLockOnAnotherKeyMakesNoMultiGetOfOneShardRepeat(t *testing.T) {
	runTwoPhase(t, twoPhaseConfig, func(f *twoPhaseFixture) {
		a, reader, getCount := f.prepareBoth(), f.client.clone(), 0
		reader.InterceptResponse = func(request *wire.Request, _ *wire.Response) bool {
			if request.Operation == wire.Operation_OPERATION_GET {
				if getCount++; getCount == 1 {
					f.put("y")
				}
			}
			return true
		}
		_, err := reader.openTenant(f.tenant).MultiGet(context.Background(), [][]byte{[]byte("y"), []byte("z1")}, kvclient.ReadOptions{})
		require.NoError(f, err)
		require.Equal(f, 2, getCount, "a lock on another key made a multi-get repeat")
		a.mustCommit()
	})
}
