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
	require.Equal(t, 250*time.Microsecond, chooseInterval(100_000, 500*time.Microsecond))
	require.Equal(t, maxRoundInterval, chooseInterval(100_000, time.Second))
	require.Zero(t, chooseInterval(100, time.Second))
}

// newManualBatcher returns a Batcher whose rounds the test starts.
func newManualBatcher() *Batcher {
	b := &Batcher{next: newRound()}
	b.interval.Store(int64(time.Millisecond))
	b.writePeriod.Store(3)
	return b
}

func waitForRoundNumber(b *Batcher, previousNumber uint64) uint64 {
	roundNumber, _ := b.WaitForRound(previousNumber)
	return roundNumber
}

func TestWritePeriodNeedsBothLoadAndLatency(t *testing.T) {
	require.EqualValues(t, 1, chooseWritePeriod(requestRateStep, time.Second))
	require.EqualValues(t, 1, chooseWritePeriod(1e6, maxRoundInterval))
	require.EqualValues(t, 1, chooseWritePeriod(1e6, -time.Millisecond))
	require.EqualValues(t, maxWriteInterval/maxRoundInterval, chooseWritePeriod(1e6, time.Second))
}

func TestWorkerThatMissesAWriteRoundWritesInTheNext(t *testing.T) {
	b := newManualBatcher()
	var previousNumber uint64
	for _, step := range []struct {
		roundCount   int
		isWriteRound bool
	}{{1, false}, {1, false}, {1, true}, {2, false}, {2, true}, {1, false}} {
		for range step.roundCount {
			b.startRound()
		}
		roundNumber, isWriteRound := b.WaitForRound(previousNumber)
		require.Equal(t, step.isWriteRound, isWriteRound, "round %d", roundNumber)
		previousNumber = roundNumber
	}
}

func TestWorkersRunAfterTheReadersOrOneRoundLater(t *testing.T) {
	for _, isReaderBlocked := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newManualBatcher()
			reader, roundNumbers := b.NewReader(), make(chan uint64, 1)
			go reader.WaitForPoll()
			go func() { roundNumbers <- waitForRoundNumber(b, 0) }()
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
		require.EqualValues(t, 1, waitForRoundNumber(b, 0))
	})
}

func TestEndOfLoadReleasesAllWaiters(t *testing.T) {
	b, err := NewBatcher(1)
	require.NoError(t, err)
	for range 20 {
		b.SetLoad(1e6, 1e6, time.Millisecond)
		var readers sync.WaitGroup
		readers.Go(func() {
			for reader := b.NewReader(); reader.WaitForPoll(); {
				reader.RecordArrival()
			}
		})
		first := b.roundNumber.Load()
		require.Greater(t, waitForRoundNumber(b, first), first)
		b.SetLoad(0, 0, time.Millisecond)
		b.WaitForRound(b.roundNumber.Load())
		readers.Wait()
	}
	require.NoError(t, b.Close())
}
