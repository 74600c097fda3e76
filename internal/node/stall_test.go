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
		require.Equal(t, time.Minute, time.Since(startedAt))
		require.False(t, waitForNewStall(ctx, getLatestStall))
	})
}
