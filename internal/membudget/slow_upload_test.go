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
func countCompletedUploads(t *testing.T, clientCount int) int {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
	defer cancel()
	budget := New(testCapacity)
	var completedCount atomic.Int64
	var clients sync.WaitGroup
	for tenant := range clientCount {
		clients.Go(func() {
			for isComplete := false; !isComplete && ctx.Err() == nil; {
				grant, err := budget.AdmitRequest(ctx, tenant, testRequestBytes, testTimeout)
				if err != nil {
					continue
				}
				transfer, abort := context.WithCancel(ctx)
				stop := budget.WatchRequest(grant, testRequestBytes, abort)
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
	return int(completedCount.Load())
}

func TestSlowUploadsAboveTheBudgetComplete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, 3, countCompletedUploads(t, 3), "uploads that fit the budget")
		require.Equal(knownissue.ExpectFailure(t), 4, countCompletedUploads(t, 4), "uploads that exceed the budget")
	})
}
