package ratelimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusalTakesNoTokenAndKeysAreIndependent(t *testing.T) {
	var buckets Buckets[string]
	now := time.Now()
	for _, expected := range []time.Duration{0, 0, time.Second, 2 * time.Second, 2 * time.Second} {
		require.Equal(t, expected, buckets.TakeToken("a", 1, 2, now, time.Second))
	}
	require.Zero(t, buckets.TakeToken("b", 1, 2, now, 0))
}

func TestFullBucketsAreRemoved(t *testing.T) {
	var buckets Buckets[int]
	now := time.Now()
	for key := range 1000 {
		require.Zero(t, buckets.TakeToken(key, 1, 1, now.Add(time.Duration(key)*100*time.Millisecond), 0))
	}
	require.Less(t, len(buckets.limiters), 30)
}
