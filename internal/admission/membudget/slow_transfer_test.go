package membudget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

const slowTransferDuration = 20 * time.Second

// fakeConnection receives bytesPerSecond from openedAt on. The zero value has stalled.
type fakeConnection struct {
	openedAt       time.Time
	bytesPerSecond float64
	isClosed       bool
}

func openConnection(byteCount int64, duration time.Duration) *fakeConnection {
	return &fakeConnection{openedAt: time.Now(), bytesPerSecond: float64(byteCount) / duration.Seconds()}
}

func (c *fakeConnection) GetReceivedBytes() int64 {
	return int64(time.Since(c.openedAt).Seconds() * c.bytesPerSecond)
}

func (c *fakeConnection) IsClosed() bool { return c.isClosed }

// runSlowTransfer reports whether a transfer of duration completes before watchTransfer aborts it.
func runSlowTransfer(ctx context.Context, duration time.Duration, watchTransfer func(abort func()) (stop func())) bool {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	defer watchTransfer(abort)()
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// countCompletedTransfers has each of clientCount clients repeat tryTransfer until it returns true, for at most ten minutes.
func countCompletedTransfers(t *testing.T, clientCount int, tryTransfer func(ctx context.Context, budget *Budget, tenant int) bool) int {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	budget := New(testCapacity)
	var completedCount atomic.Int64
	var clients sync.WaitGroup
	for tenant := range clientCount {
		clients.Go(func() {
			for ctx.Err() == nil {
				if tryTransfer(ctx, budget, tenant) {
					completedCount.Add(1)
					return
				}
			}
		})
	}
	clients.Wait()
	require.True(t, budget.TryAcquire(testCapacity), "some memory is still held")
	require.False(t, budget.TryAcquire(1), "the budget exceeds its capacity")
	return int(completedCount.Load())
}

func watchDownload(budget *Budget, byteCount int64, connection Connection, abort func()) (stop func()) {
	return budget.WatchDownload(Download{ByteCount: byteCount, GetHeldBytes: func() int64 { return byteCount }, Connection: connection, Abort: abort})
}

func countCompletedDownloads(t *testing.T, clientCount int, responseBytes int64) int {
	return countCompletedTransfers(t, clientCount, func(ctx context.Context, budget *Budget, _ int) bool {
		if budget.Acquire(ctx, responseBytes, testTimeout) != nil {
			return false
		}
		defer budget.Release(responseBytes)
		return runSlowTransfer(ctx, slowTransferDuration, func(abort func()) func() { return watchDownload(budget, responseBytes, &fakeConnection{}, abort) })
	})
}

func TestSlowDownloadsAboveTheBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 4, countCompletedDownloads(t, 4, testCapacity/4), "downloads that fit the budget")
		require.Equal(t, 12, countCompletedDownloads(t, 12, testCapacity/4), "downloads that exceed the budget")
	})
}

func TestSlowDownloadsThatEachNeedTheWholeBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 1, countCompletedDownloads(t, 1, testCapacity))
		require.Equal(knownissue.ExpectFailure(t), 2, countCompletedDownloads(t, 2, testCapacity))
	})
}

// startStalledDownload holds byteCount bytes until the download is aborted.
func startStalledDownload(t *testing.T, budget *Budget, byteCount int64, connection Connection) (isAborted *atomic.Bool) {
	require.True(t, budget.TryAcquire(byteCount))
	isAborted = &atomic.Bool{}
	t.Cleanup(watchDownload(budget, byteCount, connection, func() {
		isAborted.Store(true)
		budget.Release(byteCount)
	}))
	return isAborted
}

func TestStalledDownloadsBlockNoWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(testCapacity)
		var aborts []*atomic.Bool
		for index := range 4 {
			aborts = append(aborts, startStalledDownload(t, budget, testCapacity/4, &fakeConnection{isClosed: index == 0}))
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, budget.Acquire(t.Context(), testCapacity, testTimeout))
		for index, isAborted := range aborts {
			require.Equal(t, index != 1, isAborted.Load(), "only the first download on an open connection is exempt")
		}
		time.Sleep(maxExemptDuration)
		require.True(t, aborts[1].Load())
		require.False(t, budget.TryAcquire(1), "the budget exceeds its capacity")
	})
}

func TestExemptDownloadReleasesItsBytesBeforeItStops(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := New(testCapacity)
		require.True(t, budget.TryAcquire(maxExemptBytes))
		stop := watchDownload(budget, maxExemptBytes, &fakeConnection{}, func() {})
		require.NoError(t, budget.Acquire(t.Context(), testCapacity, testTimeout))
		budget.Release(testCapacity + maxExemptBytes)
		stop()
		require.True(t, budget.TryAcquire(testCapacity))
		require.False(t, budget.TryAcquire(1), "the budget exceeds its capacity")
	})
}

func TestDownloadKeepsTheConnectionOfAnExemptUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, shared := New(testCapacity), openConnection(testRequestBytes, slowTransferDuration)
		grant, err := budget.AdmitRequest(t.Context(), "slow", testRequestBytes, testTimeout)
		require.NoError(t, err)
		defer budget.WatchRequest(grant, testRequestBytes, shared, func() {})()
		startStalledDownload(t, budget, testCapacity/4, &fakeConnection{})
		time.Sleep(time.Millisecond)
		isAborted := startStalledDownload(t, budget, testCapacity/4, shared)
		require.NoError(t, budget.Acquire(t.Context(), testCapacity, testTimeout))
		require.False(t, isAborted.Load())
	})
}
