package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestWriteThatWasAbandonedDuringAPauseIsNotSent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		caller, stop := &counterCaller{}, make(chan struct{})
		config := newCallerConfig(caller)
		config.Pauses = StartPauseMonitor(stop)
		// put returns whether the write was applied, although its cancellation is read after cancelDelay.
		put := func(cancelDelay time.Duration) bool {
			ctx, cancel := context.WithCancel(t.Context())
			defer time.AfterFunc(cancelDelay, cancel).Stop()
			previousCount := caller.commitCount.Load()
			_, err := runSession(ctx, &config, wire.DefaultTimeout, 0, func(ctx context.Context, session *kvclient.Session) (any, error) {
				return session.Tenant("t", 0).Write(ctx, kvclient.Write{Key: []byte("key")})
			})
			isApplied := caller.commitCount.Load() > previousCount
			require.Equal(t, isApplied, err == nil, "error: %v", err)
			return isApplied
		}
		time.Sleep(time.Minute + time.Millisecond)
		require.True(t, put(time.Millisecond), "a request waited without a pause")

		config.Pauses.checkedAt.Add(-int64(minPause))
		require.False(t, put(time.Millisecond), "a request passed before the first check after the pause")
		time.Sleep(pauseCheckInterval)
		require.False(t, put(time.Millisecond), "a request passed just after that check")
		require.True(t, put(resumeDelay), "the request of a waiting caller failed")

		close(stop)
		time.Sleep(time.Minute) // The background tasks of the router must end inside the bubble.
		require.True(t, put(time.Millisecond), "a stopped monitor reported a pause")
	})
}
