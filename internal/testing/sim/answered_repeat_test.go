package sim

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

var answeredRepeatConfig = Config{Retention: 10 * time.Second}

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
	f.WaitUntil("the watermark passes the first result", func() bool {
		_, err := f.openTenant().Get(context.Background(), []byte("a"), kvclient.ReadOptions{At: kvclient.Explicit(first.Timestamp)})
		return wire.CodeOf(err) == wire.Code_CODE_BELOW_WATERMARK
	})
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

func TestLateAttemptOfARepeatOnAFullDiskIsRefused(t *testing.T) {
	const reserveBytes = 10 << 20
	runTwoPhase(t, answeredRepeatConfig, func(f *twoPhaseFixture) {
		isApplied, _ := f.delayAttemptOfRepeat([]string{"a"}, func() func() {
			var restores []func()
			for _, node := range f.Nodes {
				restores = append(restores, reportFreeSpace(node, reserveBytes/5, reserveBytes))
			}
			return func() {
				for _, restore := range restores {
					restore()
				}
				f.Sleep(time.Second)
			}
		})
		require.False(knownissue.ExpectFailure(t), isApplied)
	})
}
