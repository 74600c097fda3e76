package sim

import (
	"context"
	"crypto/sha256"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/base/keyspace"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

var answeredRepeatConfig = Config{Retention: 10 * time.Second}

// waitForWatermark returns once the watermark of the shard of "a" has passed timestamp.
func (f *twoPhaseFixture) waitForWatermark(timestamp hlc.Timestamp) {
	f.WaitUntil("the watermark passes the first result", func() bool {
		_, err := f.openTenant().Get(context.Background(), []byte("a"), kvclient.ReadOptions{At: kvclient.Explicit(timestamp)})
		return wire.CodeOf(err) == wire.Code_CODE_BELOW_WATERMARK
	})
}

// delayAttemptOfRepeat sends the second call's last attempt after the first result has left the retention, but before its own first attempt has.
// It reports whether that has replaced a later put of "a". The call is answered between injectFault and the function that it returns.
func (f *twoPhaseFixture) delayAttemptOfRepeat(keys []string, injectFault func() (restore func())) (isApplied bool, code wire.Code) {
	attempt := func(firstAttempt hlc.Timestamp) (kvclient.TransactionResult, error) {
		transaction := &kvclient.Transaction{Items: makePuts(keys...), IdempotencyKey: "once"}
		return f.openTenant().Transact(router.WithCallerFirstAttempt(context.Background(), firstAttempt), transaction)
	}
	first, err := attempt(f.put("b"))
	require.NoError(f, err)
	f.Sleep(f.config.Retention * 3 / 4)
	repeatedAt, restore := f.put("b"), injectFault()
	repeated, err := attempt(repeatedAt)
	restore()
	require.NoError(f, err)
	require.Equal(f, first.Timestamp, repeated.Timestamp)
	confirmed := f.put("a")
	f.waitForWatermark(first.Timestamp)
	_, err = attempt(repeatedAt)
	return f.getVersion("a") != confirmed, wire.CodeOf(err)
}

func TestLateAttemptOfAnAnsweredTransactionIsRefused(t *testing.T) {
	for name, keys := range map[string][]string{"one shard": {"a"}, "two shards": {"a", "z"}} {
		t.Run(name, func(t *testing.T) {
			runTwoPhase(t, answeredRepeatConfig, func(f *twoPhaseFixture) {
				isApplied, code := f.delayAttemptOfRepeat(keys, func() func() { return func() {} })
				require.False(f, isApplied, "the repeat was applied again")
				require.Equal(f, wire.Code_CODE_STALE_ATTEMPT, code)
			})
		})
	}
}

// The answered repeat comes from a caller that has seen no timestamp since the result, unlike the caller of the delayed one.
func TestRepeatWithAnOldFirstAttemptRefusesEarlierRepeats(t *testing.T) {
	runTwoPhase(t, answeredRepeatConfig, func(f *twoPhaseFixture) {
		for _, idleSince := range []hlc.Timestamp{f.put("b"), 1} {
			send := func(firstAttempt hlc.Timestamp) (hlc.Timestamp, error) {
				ctx := router.WithCallerFirstAttempt(context.Background(), firstAttempt)
				return f.openTenant().Write(ctx, kvclient.Write{Key: []byte("absent"), IsDelete: true, IdempotencyKey: idleSince.String()})
			}
			resultAt, err := send(f.put("b"))
			require.NoError(f, err)
			f.Sleep(f.config.Retention * 3 / 4)
			delayedSince := f.put("b")
			repeatedAt, err := send(idleSince)
			require.NoError(f, err)
			require.Equal(f, resultAt, repeatedAt)
			f.waitForWatermark(resultAt)
			_, err = send(delayedSince)
			require.Equal(f, wire.Code_CODE_STALE_ATTEMPT, wire.CodeOf(err))
		}
	})
}

func TestMarkerIsNoResultOfAKeyDerivedByHashing(t *testing.T) {
	runTwoPhase(t, answeredRepeatConfig, func(f *twoPhaseFixture) {
		digest := sha256.Sum256([]byte("once"))
		for _, key := range []string{"once", "once", string(digest[:len(keyspace.RequestID{})])} {
			_, err := f.openTenant().Write(context.Background(), kvclient.Write{Key: []byte("absent"), IsDelete: true, IdempotencyKey: key})
			require.NoError(f, err)
		}
	})
}

// exhaustDisks leaves no node space for deletes.
func exhaustDisks(c *Cluster) (restore func()) {
	const reserveBytes = 10 << 20
	var restores []func()
	for _, node := range c.Nodes {
		restores = append(restores, reportFreeSpace(node, reserveBytes/5, reserveBytes))
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
		c.Sleep(time.Second)
	}
}

func TestLateAttemptOfARepeatOnAFullDiskIsRefused(t *testing.T) {
	for name, keys := range map[string][]string{"one shard": {"a"}, "two shards": {"a", "z"}} {
		t.Run(name, func(t *testing.T) {
			runTwoPhase(t, answeredRepeatConfig, func(f *twoPhaseFixture) {
				isApplied, code := f.delayAttemptOfRepeat(keys, func() func() { return exhaustDisks(f.Cluster) })
				require.False(f, isApplied, "the repeat was applied again")
				require.Equal(f, wire.Code_CODE_STALE_ATTEMPT, code)
			})
		})
	}
}

// The fence of a tenant at twice its quota reaches both halves of a split, and a shard that absorbs one.
func TestRepeatFenceOutlastsSplitsMergesAndRestarts(t *testing.T) {
	const retention = 2 * time.Minute
	runScenario(t, Config{Retention: retention}, func(c *Cluster) {
		client := c.NewClient()
		tenant, neighbor := client.MustCreateTenant("a"), client.MustCreateTenant("b")
		// The deletes are of absent keys, which the history ignores.
		send := func(tenant kvclient.TenantInfo, key string, firstAttempt hlc.Timestamp) *wire.Response {
			id := keyspace.RequestID{key[0]}
			return client.router.Do(router.WithCallerFirstAttempt(context.Background(), firstAttempt), &wire.Request{
				Operation: wire.Operation_OPERATION_DELETE, TenantId: uint64(tenant.ID), Key: []byte(key), RequestId: id[:],
			})
		}
		client.MustSplit(tenant.ID, "m")
		results, startedAt := map[string]uint64{}, client.Write(tenant, "a", Write{PaddingBytes: 20 * quotaValueBytes}).Timestamp
		for _, key := range []string{"n", "x"} {
			results[key] = send(tenant, key, startedAt).Timestamp
		}
		c.Sleep(retention * 3 / 4)
		repeatedAt := client.MustPut(tenant, "b").Timestamp
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(quotaValueBytes))})
		c.Sleep(15 * time.Second)
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, send(tenant, "o", repeatedAt).Code)
		for _, key := range []string{"n", "x"} {
			require.Equal(c, results[key], send(tenant, key, repeatedAt).Timestamp)
		}
		require.Equal(c, wire.Code_CODE_LIMIT_EXCEEDED, send(tenant, "o", repeatedAt).Code, "the fence applies before the results are gone")
		setQuota(client, tenant, kvclient.LimitChange{StoredBytes: new(uint64(0))})
		c.WaitUntil("the results are gone", func() bool {
			c.Sleep(time.Second)
			// A repeat would leave a marker.
			_, err := client.openTenant(tenant).Get(context.Background(), []byte("x"), kvclient.ReadOptions{At: kvclient.Explicit(hlc.Timestamp(results["x"]))})
			return wire.CodeOf(err) == wire.Code_CODE_BELOW_WATERMARK
		})

		requireFence := func(key string) {
			require.Equal(c, wire.Code_CODE_STALE_ATTEMPT, send(tenant, key, repeatedAt).Code, "the late attempt of a repeat is accepted")
		}
		requireFence("x")
		require.NoError(c, send(neighbor, "x", repeatedAt).Err())
		require.NoError(c, send(tenant, "p", client.MustPut(tenant, "b").Timestamp).Err())
		client.MustSplit(tenant.ID, "t")
		requireFence("n")
		requireFence("x")
		client.MustMerge(tenant.ID, "a", "n")
		requireFence("n")
		restartAfterPowerLoss(c)
		client.MustPut(tenant, "y")
		requireFence("x")
		require.NoError(c, send(neighbor, "y", repeatedAt).Err(), "the watermark has passed the first attempt")
	})
}
