package batchconn

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// If each sent batch unblocked all calls, they would race for its space, at a cost that is quadratic in their number.
func TestSentBatchMakesRoomForManyOfTheOldestCalls(t *testing.T) {
	const callsPerHalfBatch = 8
	synctest.Test(t, func(t *testing.T) {
		c := newConnection("address", Config{})
		var callers sync.WaitGroup
		defer callers.Wait()
		enqueuePut := func(valueBytes int) *wire.Request {
			request := &wire.Request{Operation: wire.Operation_OPERATION_PUT, Value: make([]byte, valueBytes), TimeoutMs: 1000}
			callers.Go(func() { _, _ = c.enqueueCall(t.Context(), request, &call{}) }) // The ID shows its result.
			synctest.Wait()
			return request
		}
		for range maxQueuedBatches {
			enqueuePut(maxBatchBytes)
		}
		var requests []*wire.Request
		for range 4 * callsPerHalfBatch {
			requests = append(requests, enqueuePut(maxBatchBytes/2/callsPerHalfBatch))
		}
		countQueued := func() int {
			return slices.IndexFunc(requests, func(request *wire.Request) bool { return request.Id == 0 })
		}
		require.Zero(t, countQueued())
		c.takeBatch(nil)
		synctest.Wait()
		require.Equal(t, callsPerHalfBatch, countQueued())
		require.EqualValues(t, maxQueuedBatches+callsPerHalfBatch, c.lastID)
	})
}
