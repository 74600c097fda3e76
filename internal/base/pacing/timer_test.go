package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestExpiryOfOneSleepDoesNotEndTheNext(t *testing.T) {
	timer, err := newPreciseTimer()
	require.NoError(t, err)
	for range 50 {
		for _, duration := range []time.Duration{0, time.Nanosecond, stealDelay, maxRoundInterval} {
			start := time.Now()
			timer.sleep(duration)
			require.GreaterOrEqual(t, time.Since(start), duration)
		}
	}
	require.NoError(t, timer.close())
}
