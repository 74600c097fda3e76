package batchconn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/framing"
)

func TestSilenceLimitFollowsTheLongestRecentSilence(t *testing.T) {
	var history silenceHistory
	recordResponses := func(count int) int {
		for range count {
			history.record(0)
		}
		return history.getFailTicks()
	}
	require.Equal(t, failTicks, recordResponses(0))
	require.Equal(t, minFailTicks, recordResponses(silenceMemoryTicks))
	history.record(4)
	require.Equal(t, 12, recordResponses(100))
	require.Equal(t, minFailTicks, recordResponses(2*silenceMemoryTicks))
	history.record(redialTicks)
	require.Equal(t, minFailTicks, recordResponses(0))
}

func TestBytesEndAFailureOnlyOnTheStreamThatWasSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := (&simulatedLink{}).startPool(t, func(stream *framing.Stream) error {
			for {
				if _, err := stream.ReadFrame(nil); err != nil {
					return err
				}
			}
		})
		_, err := pool.Call(t.Context(), linkAddress, newPut(nil))
		require.ErrorContains(t, err, "no response for")
		for range 3 * redialTicks { // The node answers each hello and no ping.
			time.Sleep(tickInterval)
			_, err = pool.Call(t.Context(), linkAddress, newPut(nil))
			require.ErrorIs(t, err, router.ErrNotSent)
		}
	})
}
