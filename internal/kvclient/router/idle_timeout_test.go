package router

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestWriteContinuesWithItsRequestIDWhileTheCallerProgresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, caller := newTestRouter(playScript(errReset))
		startedAt := time.Now()
		ctx := WithIdleTimeout(t.Context(), IdleTimeout{Duration: 10 * time.Second, GetProgressTime: func() time.Time {
			return startedAt.Add(min(time.Since(startedAt), 20*time.Second))
		}})
		require.Equal(t, wire.Code_CODE_OUTCOME_UNKNOWN, router.Do(ctx, newRequest(wire.Operation_OPERATION_PUT, "key")).Code)
		require.InDelta(t, 30, time.Since(startedAt).Seconds(), 0.1)
		first, last := caller.requests[0], caller.requests[len(caller.requests)-1]
		require.NotEmpty(t, first.RequestId)
		require.Equal(t, first.RequestId, last.RequestId)
		require.False(t, last.IsFirstAttempt)
		time.Sleep(time.Minute) // A directory refresh must end before virtual time stops.
	})
}
