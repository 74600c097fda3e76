package pacing

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseVanishesWhenIdleAndWhenSaturated(t *testing.T) {
	for burst, expected := range map[time.Duration]time.Duration{
		20 * time.Microsecond:  0,
		100 * time.Microsecond: 200 * time.Microsecond,
		700 * time.Microsecond: 300 * time.Microsecond,
		950 * time.Microsecond: 0,
		time.Second:            0,
	} {
		require.Equal(t, expected, computePause(burst), "burst of %s", burst)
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
