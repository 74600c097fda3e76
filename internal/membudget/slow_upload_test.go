package membudget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
)

// countCompletedUploads has each of clientCount clients repeat an upload of 20 s until it completes, for at most ten minutes.
func countCompletedUploads(t *testing.T, clientCount int, requestBytes int64) int {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	budget := New(testCapacity)
	var completedCount atomic.Int64
	var clients sync.WaitGroup
	for tenant := range clientCount {
		clients.Go(func() {
			for isComplete := false; !isComplete && ctx.Err() == nil; {
				grant, err := budget.AdmitRequest(ctx, tenant, requestBytes, testTimeout)
				if err != nil {
					continue
				}
				transfer, abort := context.WithCancel(ctx)
				stop := budget.WatchRequest(grant, requestBytes, abort)
				select {
				case <-transfer.Done():
				case <-time.After(20 * time.Second):
					isComplete = true
					completedCount.Add(1)
				}
				stop()
				abort()
				grant.Release()
			}
		})
	}
	clients.Wait()
	require.True(t, budget.TryAcquire(testCapacity), "some memory is still held")
	return int(completedCount.Load())
}

func TestSlowUploadsAboveTheBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 3, countCompletedUploads(t, 3, testRequestBytes), "uploads that fit the budget")
		require.Equal(t, 4, countCompletedUploads(t, 4, testRequestBytes), "uploads that exceed the budget")
		require.Equal(t, 16, countCompletedUploads(t, 16, 4<<20), "the largest values")
		require.Equal(t, 4, countCompletedUploads(t, 4, 7<<20), "batches of which only one fits")
	})
}

func TestSlowBatchesThatEachNeedTheWholeBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 1, countCompletedUploads(t, 1, testCapacity/2))
		require.Equal(knownissue.ExpectFailure(t), 2, countCompletedUploads(t, 2, testCapacity/2))
	})
}

func TestStalledUploadBlocksNoWaiter(t *testing.T) {
	for _, requestBytes := range []int64{testRequestBytes, 8 << 20} {
		synctest.Test(t, func(t *testing.T) {
			budget := New(testCapacity)
			grant, err := budget.AdmitRequest(t.Context(), "stalled", requestBytes, testTimeout)
			require.NoError(t, err)
			var isAborted atomic.Bool
			defer budget.WatchRequest(grant, requestBytes, func() {
				isAborted.Store(true)
				grant.Release()
			})()
			require.NoError(t, budget.Acquire(t.Context(), testCapacity, testTimeout))
			require.Equal(t, grant.ByteCount > maxExemptBytes, isAborted.Load())
			time.Sleep(maxExemptDuration)
			require.True(t, isAborted.Load())
			require.False(t, budget.TryAcquire(1), "the upload has returned bytes twice")
		})
	}
}
