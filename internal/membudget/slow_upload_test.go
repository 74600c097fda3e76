package membudget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
)

func countCompletedUploads(t *testing.T, clientCount int, requestBytes int64) int {
	return countCompletedTransfers(t, clientCount, func(ctx context.Context, budget *Budget, tenant int) bool {
		grant, err := budget.AdmitRequest(ctx, tenant, requestBytes, testTimeout)
		if err != nil {
			return false
		}
		defer grant.Release()
		return runSlowTransfer(ctx, func(abort func()) func() { return budget.WatchRequest(grant, requestBytes, abort) })
	})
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
