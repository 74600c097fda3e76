package pacing

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSingleClientStartsNoRounds(t *testing.T) {
	for latency := 10 * time.Microsecond; latency < time.Second; latency *= 2 {
		require.Zero(t, chooseInterval(1/latency.Seconds(), latency), latency)
	}
}

func TestIntervalFollowsTheCommitLatencyUpToTheBudget(t *testing.T) {
	require.Equal(t, 500*time.Microsecond, chooseInterval(100_000, time.Millisecond))
	require.Equal(t, maxRoundInterval, chooseInterval(100_000, time.Second))
	require.Zero(t, chooseInterval(100, time.Second))
}

// newManualBatcher returns a Batcher whose rounds the test starts.
func newManualBatcher() *Batcher {
	b := &Batcher{next: newRound()}
	b.interval.Store(int64(time.Millisecond))
	return b
}

func TestWorkersRunAfterTheReadersOrOneRoundLater(t *testing.T) {
	for _, isReaderBlocked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newManualBatcher()
			reader, roundNumbers := b.NewReader(), make(chan uint64, 1)
			go reader.WaitForPoll()
			go func() { roundNumbers <- b.WaitForRound(0) }()
			synctest.Wait()
			b.startRound()
			synctest.Wait()
			require.Empty(t, roundNumbers)
			if isReaderBlocked {
				b.startRound()
			} else {
				reader.FinishPoll()
			}
			require.Positive(t, <-roundNumbers)
			reader.FinishPoll()
		})
	}
}

func TestWorkerThatMissedARoundDoesNotWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newManualBatcher()
		b.startRound()
		require.EqualValues(t, 1, b.WaitForRound(0))
	})
}

func TestEndOfLoadReleasesAllWaiters(t *testing.T) {
	b, err := NewBatcher(1)
	require.NoError(t, err)
	for range 20 {
		b.SetLoad(1e6, time.Millisecond)
		var readers sync.WaitGroup
		readers.Go(func() {
			for reader := b.NewReader(); reader.WaitForPoll(); {
				reader.RecordArrival()
			}
		})
		first := b.roundNumber.Load()
		require.Greater(t, b.WaitForRound(first), first)
		b.SetLoad(0, time.Millisecond)
		b.WaitForRound(b.roundNumber.Load())
		readers.Wait()
	}
	require.NoError(t, b.Close())
}
