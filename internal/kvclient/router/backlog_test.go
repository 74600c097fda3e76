package router

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The node serves 5,000 requests a second, so the callers' waits stay below maxTurnWait.
func TestOverloadFromLimitedCallersLeavesThemNoQueue(t *testing.T) {
	const shardCount, callerCount, rate, duration = 8, 5000, 15_000, 6 * time.Second
	runWithFakeTime(t, func(t *testing.T) {
		router, node := newQueueingRouter(0)
		node.speedup = 5
		for shard := range uint64(shardCount) {
			router.Learn(makeDirectory(makeRoute(3+shard, 2, fmt.Sprint(shard), fmt.Sprint(shard+1), 1, 1)))
		}
		arrivals, startedAt := make(chan int, rate*duration/time.Second), time.Now()
		var callers sync.WaitGroup
		var successCount atomic.Int64
		for range callerCount {
			callers.Go(func() {
				for index := range arrivals {
					if router.Do(t.Context(), newRequest(put, fmt.Sprint(index%shardCount))).Code == ok {
						successCount.Add(1)
					}
				}
			})
		}
		for index := range cap(arrivals) {
			if arrivals <- index; index%(rate/1000) == 0 {
				time.Sleep(time.Millisecond)
			}
		}
		queueLength := len(arrivals)
		close(arrivals)
		callers.Wait()
		elapsed := time.Since(startedAt)
		finishLoops()
		require.Less(t, queueLength, rate/100)
		require.Less(t, elapsed, duration+600*time.Millisecond)
		require.Greater(t, float64(successCount.Load())/elapsed.Seconds(), 0.95*5000)
	})
}

// Its backlog exceeds maxStandingLength for longer than maxBurstDuration.
func TestLongBacklogOfAStallFailsNoRequest(t *testing.T) {
	runWithFakeTime(t, func(t *testing.T) {
		router, node := newQueueingRouter(1600 * time.Millisecond)
		node.speedup = 20
		loop := startOpenLoop(t, router, 12_000, 4*time.Second)
		finishLoops(loop)
		require.Zero(t, loop.failureCount)
	})
}

func TestStandingBacklogLeavesEachQueueAShareUntilItsEnd(t *testing.T) {
	const length = 2 * maxStandingLength
	var b backlog
	now := time.Unix(100, 0)
	b.updateQueue(0, length, now)
	require.False(t, b.updateQueue(length, length, now.Add(maxBurstDuration)).isReached(length, now.Add(maxBurstDuration)))
	now = now.Add(maxBurstDuration + turnInterval)
	b.updateQueue(length, length, now)
	limit := b.updateQueue(0, 1, now)
	require.False(t, limit.isReached(maxStandingLength/2-1, now))
	require.True(t, limit.isReached(maxStandingLength/2, now))

	b.updateQueue(length, 0, now)
	now = now.Add(maxTurnWait)
	require.False(t, b.updateQueue(0, length, now).isReached(length, now), "a later burst is not limited")
}
