package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyANewStallEndsAClientStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startedAt := time.Now()
		getLatestStall := func() time.Duration { return min(time.Since(startedAt).Truncate(time.Minute), time.Minute) }
		require.True(t, waitForNewStall(ctx, getLatestStall))
		require.Equal(t, time.Minute+500*time.Millisecond, time.Since(startedAt))
		require.False(t, waitForNewStall(ctx, getLatestStall))
	})
}

// A cycle that a pause of the process has interrupted looks stalled until its worker runs again.
func TestResumedCycleDoesNotEndAClientStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		startedAt := time.Now()
		getLatestStall := func() time.Duration {
			if elapsed := time.Since(startedAt); elapsed%time.Minute < 400*time.Millisecond {
				return elapsed.Truncate(time.Minute)
			}
			return 0
		}
		require.False(t, waitForNewStall(ctx, getLatestStall))
	})
}
