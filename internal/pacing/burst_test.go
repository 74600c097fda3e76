package pacing

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyNodeWithSpareTimePauses(t *testing.T) {
	var meter burstMeter
	now := time.Now()
	// The cases share the meter, so each also shows that it forgets the previous load.
	for _, load := range []struct{ burst, gap, expectedPause time.Duration }{
		{burst: 100, gap: 150, expectedPause: 0},
		{burst: 100, gap: 50, expectedPause: 300},
		{burst: 900, gap: 600, expectedPause: 600},
		{burst: 1450, gap: 0, expectedPause: 0},
		{burst: 300, gap: 900, expectedPause: 0},
	} {
		var pause time.Duration
		for range 200 {
			start := now.Add(load.gap * time.Microsecond)
			now = start.Add(load.burst * time.Microsecond)
			pause = meter.recordBurst(start, now)
		}
		require.Equal(t, load.expectedPause*time.Microsecond, pause, "bursts of %d µs, gaps of %d µs", load.burst, load.gap)
	}
}

func TestBurstEndsOnceItsTasksHaveBlocked(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pacer := startPacer(t)
	for range 20 {
		var tasks sync.WaitGroup
		for range 10 {
			tasks.Go(pacer.BeginTask)
		}
		pacer.BeginTask()
		require.True(t, pacer.isInBurst.Load(), "the burst ended while a task was runnable")
		tasks.Wait()
		require.Eventually(t, func() bool { return !pacer.isInBurst.Load() }, time.Minute, time.Millisecond)
	}
}

func TestSeveralCoresHaveNoBursts(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	pacer := startPacer(t)
	pacer.BeginTask()
	require.False(t, pacer.isInBurst.Load())
}

// This fails if a new version of Go no longer polls when it restarts the world.
func TestPollNetworkWakesAReadyReader(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	requireReaderRunsDuring(t, func() {
		pollNetwork()
		runtime.Gosched()
	})
}

func TestNodePausesUnlessMostRequestsComeFromClosedLoops(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pacer := startPacer(t)
	for _, closedCount := range []int{7, 3, 10, 0} {
		for range maxRequestBalance {
			pacer.ObserveRequests(closedCount, true)
			pacer.ObserveRequests(10-closedCount, false)
		}
		require.Equal(t, closedCount < 5, pacer.mayPause(), "%d of 10 requests from closed loops", closedCount)
	}
}
