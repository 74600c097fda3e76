package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCollectorMakesABoundedNumberOfWritesAfterItsFunction(t *testing.T) {
	b, writeCount := newManualBatcher(), 0
	write := func() { writeCount++ }
	for range 2 {
		writeCount = 0
		require.False(t, b.TakeWrite(write))
		b.CollectWrites(func() {
			for range maxTakenWrites {
				require.True(t, b.TakeWrite(write))
			}
			require.False(t, b.TakeWrite(write))
			require.Zero(t, writeCount)
		})
		require.Equal(t, maxTakenWrites, writeCount)
	}
}

func TestBlockedCollectorKeepsNoWrite(t *testing.T) {
	b, err := NewBatcher(1)
	require.NoError(t, err)
	written := make(chan struct{}, 1)
	write := func() { written <- struct{}{} }
	b.SetLoad(1e6, 1e6, time.Millisecond)
	b.CollectWrites(func() {
		require.True(t, b.TakeWrite(write))
		<-written
		require.True(t, b.TakeWrite(write))
		require.NoError(t, b.Close())
		require.Len(t, written, 1)
		require.False(t, b.TakeWrite(write))
	})
}
