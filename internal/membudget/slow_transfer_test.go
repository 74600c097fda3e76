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

// runSlowTransfer reports whether a transfer of 20 s completes before watchTransfer aborts it.
func runSlowTransfer(ctx context.Context, watchTransfer func(abort func()) (stop func())) bool {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	defer watchTransfer(abort)()
	select {
	case <-ctx.Done():
		return false
	case <-time.After(20 * time.Second):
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
	return int(completedCount.Load())
}

func TestSlowDownloadsAboveTheBudgetComplete(t *testing.T) {
	const responseBytes = testCapacity / 4
	tryDownload := func(ctx context.Context, budget *Budget, _ int) bool {
		if budget.Acquire(ctx, responseBytes, testTimeout) != nil {
			return false
		}
		defer budget.Release(responseBytes)
		return runSlowTransfer(ctx, func(abort func()) func() { return budget.WatchTransfer(responseBytes, abort) })
	}
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 4, countCompletedTransfers(t, 4, tryDownload), "downloads that fit the budget")
		require.Equal(knownissue.ExpectFailure(t), 12, countCompletedTransfers(t, 12, tryDownload), "downloads that exceed the budget")
	})
}
