package task

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGroupWaitsForNestedTasksAndThenRefusesNewOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, isFinished := NewGroup(System{}), false
		group.Go(func() {
			time.Sleep(time.Second)
			group.Go(func() {
				time.Sleep(time.Second)
				group.Run(func() { isFinished = true })
			})
		})
		group.Wait()
		require.True(t, isFinished)
		failTest := func() { t.Error("a task ran after Wait had returned") }
		require.False(t, group.Go(failTest))
		require.False(t, group.Run(failTest))
	})
}

func TestTriggerCoalescesFiresDuringARun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, runCount := NewGroup(System{}), 0
		trigger := NewTrigger(group, func() {
			runCount++
			time.Sleep(time.Second)
		})
		trigger.Fire()
		synctest.Wait()
		for range 10 {
			trigger.Fire()
		}
		group.Wait()
		require.Equal(t, 2, runCount)
		trigger.Fire()
		synctest.Wait()
		require.Equal(t, 2, runCount)
	})
}

func TestTriggerLosesNoFireAndNeverOverlaps(t *testing.T) {
	const fireCount = 20_000
	var produced, overlapCount atomic.Int64
	var isRunning atomic.Bool
	var consumed int64
	group := NewGroup(System{})
	trigger := NewTrigger(group, func() {
		if isRunning.Swap(true) {
			overlapCount.Add(1)
		}
		consumed = produced.Load()
		isRunning.Store(false)
	})
	RunParallel(System{}, fireCount, 4, func(int) {
		produced.Add(1)
		trigger.Fire()
	})
	group.Wait()
	require.EqualValues(t, fireCount, consumed)
	require.Zero(t, overlapCount.Load())
}

func TestPoolRunsJobsInOrderAtItsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group, start := NewGroup(System{}), time.Now()
		pool := NewPool(group, 3)
		startSeconds := make([]int, 8)
		for index := range startSeconds {
			pool.Submit(func() {
				startSeconds[index] = int(time.Since(start).Seconds())
				time.Sleep(time.Second)
			})
		}
		time.Sleep(time.Minute)
		hasRunAfterIdle := false
		pool.Submit(func() { hasRunAfterIdle = true })
		group.Wait()
		require.Equal(t, []int{0, 0, 0, 1, 1, 1, 2, 2}, startSeconds)
		require.True(t, hasRunAfterIdle)
	})
}

func TestRunParallelCallsEachIndexOnceAtItsConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		RunParallel(System{}, 0, 3, func(index int) { t.Errorf("index %d was called for a count of 0", index) })
		start, startSeconds := time.Now(), make([][]int, 5)
		RunParallel(System{}, len(startSeconds), 3, func(index int) {
			startSeconds[index] = append(startSeconds[index], int(time.Since(start).Seconds()))
			time.Sleep(time.Second)
		})
		require.Equal(t, [][]int{{0}, {0}, {0}, {1}, {1}}, startSeconds)
	})
}

func TestSleepAndSignalEndWithTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var runtime System
		ctx, cancel := runtime.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.NoError(t, runtime.Sleep(ctx, time.Second))
		require.ErrorIs(t, runtime.Sleep(ctx, time.Hour), context.DeadlineExceeded)
		signal := runtime.NewSignal()
		require.ErrorIs(t, signal.Wait(ctx), context.DeadlineExceeded)
		runtime.Go(signal.Set)
		require.NoError(t, signal.Wait(t.Context()))
		require.NoError(t, signal.Wait(t.Context()))
	})
}

func TestRandomDurationCoversExactlyItsRange(t *testing.T) {
	drawn := map[time.Duration]bool{}
	for range 1000 {
		drawn[RandomDuration(System{}, 3)] = true
	}
	require.Equal(t, map[time.Duration]bool{0: true, 1: true, 2: true}, drawn)
}
