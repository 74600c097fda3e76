package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/base/hlc"
)

func TestPauseOfTheProcessIsNotAStallOfTheDisk(t *testing.T) {
	var s syncer
	now := hlc.Reading{Monotonic: time.Minute}
	s.recordTick(now.Monotonic)
	s.startedAt.Store(int64(now.Monotonic))
	now.Monotonic += 2 * time.Second
	require.Equal(t, maxTickGap, s.getSyncAge(now), "before the first tick after the pause")
	s.recordTick(now.Monotonic)
	require.Equal(t, maxTickGap, s.getSyncAge(now))
	for range 10 {
		now.Monotonic += idleWorkerTickInterval
		s.recordTick(now.Monotonic)
	}
	require.Equal(t, maxTickGap+10*idleWorkerTickInterval, s.getSyncAge(now))
}
