package batchconn

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLoopDetectorFollowsTheKindOfLoad(t *testing.T) {
	var detector loopDetector
	random, activeCount := rand.New(rand.NewPCG(1, 2)), 0
	// In each step some calls start, and each call in flight finishes with a probability of a quarter.
	measureClosedFraction := func(countStarts func() int) float64 {
		closedCount, callCount := 0.0, 0.0
		for callCount < 200*loopWindowCallCount {
			for range countStarts() {
				activeCount, callCount = activeCount+1, callCount+1
				if detector.startCall() {
					closedCount++
				}
			}
			for range activeCount {
				if random.IntN(4) == 0 {
					activeCount--
					detector.finishCall()
				}
			}
		}
		return closedCount / callCount
	}
	for _, callerCount := range []int{1, 16, 64} {
		require.Greater(t, measureClosedFraction(func() int { return callerCount - activeCount }), 0.9, "%d callers", callerCount)
		require.Less(t, measureClosedFraction(func() int { return 10 }), 0.1, "a fixed rate after %d callers", callerCount)
	}
}
