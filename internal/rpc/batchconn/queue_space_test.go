package batchconn

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

// The oldest call of a standing queue would get its space just before its deadline, and then miss that.
func TestNewestCallGetsTheSpaceOnceTheOldestHasUsedHalfOfItsTimeout(t *testing.T) {
	const timeout = 4 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c := newConnection("address", Config{})
		var callers sync.WaitGroup
		defer callers.Wait()
		enqueuePut := func() *wire.Request {
			request := &wire.Request{Operation: wire.Operation_OPERATION_PUT, Value: make([]byte, maxBatchBytes), TimeoutMs: uint32(timeout.Milliseconds())}
			callers.Go(func() { _, _ = c.enqueueCall(t.Context(), request, &call{}) }) // The ID shows its result.
			synctest.Wait()
			return request
		}
		for range maxQueuedBatches {
			enqueuePut()
		}
		requests := []*wire.Request{enqueuePut(), enqueuePut()}
		time.Sleep(timeout / 4)
		requests = append(requests, enqueuePut(), enqueuePut())
		sendBatch := func() (isQueued []bool) {
			c.takeBatch(nil)
			synctest.Wait()
			for _, request := range requests {
				isQueued = append(isQueued, request.Id != 0)
			}
			return isQueued
		}
		require.Equal(t, []bool{true, false, false, false}, sendBatch())
		time.Sleep(timeout / 2)
		require.Equal(t, []bool{true, false, false, true}, sendBatch())
		require.Equal(t, []bool{true, false, true, true}, sendBatch())
		require.Equal(t, []bool{true, true, true, true}, sendBatch())
	})
}
