package membudget

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

func tryUpload(ctx context.Context, budget *Budget, tenant int, requestBytes int64, duration time.Duration) (isComplete bool) {
	grant, err := budget.AdmitRequest(ctx, tenant, requestBytes, testTimeout)
	if err != nil {
		return false
	}
	defer grant.Release()
	return runSlowTransfer(ctx, duration, func(abort func()) func() {
		return budget.WatchRequest(grant, requestBytes, openConnection(requestBytes, duration), abort)
	})
}

func countCompletedUploads(t *testing.T, clientCount int, requestBytes int64) int {
	return countCompletedTransfers(t, clientCount, func(ctx context.Context, budget *Budget, tenant int) bool {
		return tryUpload(ctx, budget, tenant, requestBytes, slowTransferDuration)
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
		require.Equal(t, 2, countCompletedUploads(t, 2, testCapacity/2))
		require.Equal(t, 12, countCompletedUploads(t, 12, testCapacity/2))
	})
}

func TestSlowBatchesBlockNoOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 3, countCompletedTransfers(t, 3, func(ctx context.Context, budget *Budget, tenant int) bool {
			if tenant > 0 {
				return tryUpload(ctx, budget, tenant, testCapacity/3+1, slowTransferDuration)
			}
			for _, requestBytes := range []int64{4 << 20, testCapacity} {
				time.Sleep(slowTransferDuration / 3)
				assert.True(t, tryUpload(ctx, budget, tenant, requestBytes, time.Millisecond), "a request of %d bytes", requestBytes)
			}
			return true
		}))
	})
}

func TestUploadsOfOverAMinuteComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 4, countCompletedTransfers(t, 4, func(ctx context.Context, budget *Budget, tenant int) bool {
			return tryUpload(ctx, budget, tenant, 4<<20, 90*time.Second)
		}))
	})
}

func TestBatchesOfOverAMinuteThatEachNeedTheWholeBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tryBatch := func(ctx context.Context, budget *Budget, tenant int) bool {
			return tryUpload(ctx, budget, tenant, testCapacity/2, 90*time.Second)
		}
		require.Equal(t, 1, countCompletedTransfers(t, 1, tryBatch))
		require.Equal(knownissue.ExpectFailure(t), 2, countCompletedTransfers(t, 2, tryBatch))
	})
}

func TestSlowestUploadYieldsItsExemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		require.Equal(t, 4, countCompletedTransfers(t, 4, func(ctx context.Context, budget *Budget, tenant int) bool {
			if tenant == 0 {
				assert.False(t, tryUpload(ctx, budget, tenant, 4<<20, 200*time.Second))
				return true
			}
			time.Sleep(time.Millisecond)
			return tryUpload(ctx, budget, tenant, 4<<20, slowTransferDuration)
		}))
		require.Less(t, time.Since(startedAt), maxExemptDuration)
	})
}

func TestStalledUploadBlocksNoWaiter(t *testing.T) {
	for _, requestBytes := range []int64{testRequestBytes, 8 << 20} {
		synctest.Test(t, func(t *testing.T) {
			budget := New(testCapacity)
			grant, err := budget.AdmitRequest(t.Context(), "stalled", requestBytes, testTimeout)
			require.NoError(t, err)
			var isAborted atomic.Bool
			defer budget.WatchRequest(grant, requestBytes, &fakeConnection{}, func() {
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
