package sim

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// The second of three calls with one idempotency key arrives last, after the third has returned the first result.
func TestLateAttemptOfAnUnansweredRepeatIsRefused(t *testing.T) {
	runTwoPhase(t, answeredRepeatConfig, func(f *twoPhaseFixture) {
		sendAttempt := func(firstAttempt hlc.Timestamp) (kvclient.TransactionResult, error) {
			transaction := &kvclient.Transaction{Items: makePuts("a"), IdempotencyKey: "once"}
			return f.openTenant().Transact(router.WithCallerFirstAttempt(context.Background(), firstAttempt), transaction)
		}
		first, err := sendAttempt(f.put("b"))
		require.NoError(f, err)
		f.Sleep(f.config.Retention * 3 / 4)
		unansweredAt := f.put("b")
		repeated, err := sendAttempt(f.put("b"))
		require.NoError(f, err)
		require.Equal(f, first.Timestamp, repeated.Timestamp)
		confirmed := f.put("a")
		f.WaitUntil("the watermark passes the first result", func() bool {
			_, err := f.openTenant().Get(context.Background(), []byte("a"), kvclient.ReadOptions{At: kvclient.Explicit(first.Timestamp)})
			return wire.CodeOf(err) == wire.Code_CODE_BELOW_WATERMARK
		})
		_, _ = sendAttempt(unansweredAt)
		require.Equal(f, confirmed, f.getVersion("a"))
	})
}
