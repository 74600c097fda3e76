package task

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBackoffDoublesUpToItsLimitUntilReset(t *testing.T) {
	backoff := NewBackoff(2, 11)
	for _, expected := range []time.Duration{2, 4, 8, 11, 11} {
		require.Equal(t, expected, backoff.Get())
		backoff.Double()
	}
	backoff.Reset()
	require.EqualValues(t, 2, backoff.Get())
}

func TestBackoffWithoutALimitDoesNotOverflow(t *testing.T) {
	backoff := NewBackoff(time.Second, NoLimit)
	for range 64 {
		backoff.Double()
	}
	require.Equal(t, NoLimit, backoff.Get())
}

func TestBackoffDoublesFromItsClampedDuration(t *testing.T) {
	backoff := NewBackoff(8, 32)
	backoff.Clamp(0, 3)
	backoff.Double()
	require.EqualValues(t, 6, backoff.Get())
	backoff.Clamp(100, NoLimit)
	require.EqualValues(t, 100, backoff.Get())
	backoff.Double()
	require.EqualValues(t, 32, backoff.Get())
}
