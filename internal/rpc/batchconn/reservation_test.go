package batchconn

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchserver"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

const halfTimeout, largeValueBytes = wire.DefaultTimeout / 2, 1 << 20

// newDelayingHandler applies one large write in each writeDuration.
func newDelayingHandler(writeDuration time.Duration) framing.Handler {
	return newDelayingHandlerWithCapacity(writeDuration, admission.MinCapacity)
}

func newDelayingHandlerWithCapacity(writeDuration time.Duration, capacity int64) framing.Handler {
	return batchserver.NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		time.AfterFunc(writeDuration, func() { respond(&wire.Response{Id: requests[0].Id}) })
	}, admission.NewAccount(capacity), nil)
}

// countAppliedWrites sends a batch of each length from a client of its own, to a node that applies one large write in each writeDuration.
func countAppliedWrites(t *testing.T, writeDuration, timeout time.Duration, batchLengths ...int) []int {
	handler := newDelayingHandler(writeDuration)
	appliedCounts := make([]int, len(batchLengths))
	var clients sync.WaitGroup
	for index, length := range batchLengths {
		pool := (&simulatedLink{}).startPool(t, handler)
		clients.Go(func() {
			appliedCounts[index] = sendLargeWrites(t.Context(), pool, length, timeout)
		})
		time.Sleep(time.Millisecond)
	}
	clients.Wait()
	return appliedCounts
}

func sendLargeWrites(ctx context.Context, pool *Pool, writeCount int, timeout time.Duration) (appliedCount int) {
	value := make([]byte, largeValueBytes)
	var calls []<-chan callResult
	for range writeCount {
		request := newPut(value)
		request.TimeoutMs = uint32(timeout.Milliseconds())
		calls = append(calls, startCall(ctx, pool, linkAddress, request))
	}
	for _, results := range calls {
		if result := <-results; result.err == nil && result.response.Code == wire.Code_CODE_OK {
			appliedCount++
		}
	}
	return appliedCount
}

func TestOverloadedNodeCompletesSomeBatchesAndRefusesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, []int{4, 4, 3, 0, 0, 0, 0, 0}, countAppliedWrites(t, halfTimeout/6, wire.DefaultTimeout, 4, 4, 4, 4, 4, 4, 4, 4))
	})
}

func TestBurstOfBatchesCompletesWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchLengths := slices.Repeat([]int{8}, 6)
		require.Equal(t, batchLengths, countAppliedWrites(t, halfTimeout/6, time.Minute, batchLengths...))
	})
}

func TestLongBatchYieldsToAnotherClientOfItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, []int{32, 1}, countAppliedWrites(t, halfTimeout/20, wire.DefaultTimeout, 32, 1))
	})
}

func TestSinglePutCompletesBehindABurstOfBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newDelayingHandler(halfTimeout / 6)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 3 {
			pool := (&simulatedLink{}).startPool(t, handler)
			clients.Go(func() { assert.Equal(t, 4, sendLargeWrites(t.Context(), pool, 4, time.Minute)) })
			time.Sleep(time.Millisecond)
		}
		pool := (&simulatedLink{}).startPool(t, handler)
		require.Equal(t, 1, sendLargeWrites(t.Context(), pool, 1, time.Minute))
	})
}

// All 16 writes take 4 s.
func TestBurstOfBatchesCompletesWithinTheDefaultTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchLengths := []int{4, 4, 4, 4}
		require.Equal(t, batchLengths, countAppliedWrites(t, halfTimeout/10, wire.DefaultTimeout, batchLengths...))
	})
}

func TestLargeRequestCountsTowardItsOwnerInsteadOfTheNamedTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account, owner := admission.NewAccount(admission.MinCapacity), admission.Owner{TenantID: 1}
		admissiontest.FillShare(t, account.Streams, owner)
		for owner, expected := range map[*admission.Owner]wire.Code{nil: wire.Code_CODE_OK, &owner: wire.Code_CODE_OVERLOADED} {
			put := newPut(make([]byte, largeValueBytes))
			put.TenantId = 2
			response, err := (&simulatedLink{}).startPool(t, batchserver.NewHandler(echoValues, account, owner)).Call(t.Context(), linkAddress, put)
			require.NoError(t, err)
			require.Equal(t, expected, response.Code)
		}
	})
}

func TestLargeRequestLeavesTheRestOfItsTimeoutToTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := admission.NewAccount(admission.MinCapacity)
		pool := (&simulatedLink{}).startPool(t, batchserver.NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
			assert.Equal(t, testTimeout-3*time.Second, requests[0].GetTimeout())
			echoValues(requests, respond)
		}, account, nil))
		time.AfterFunc(3*time.Second, admissiontest.FillQueue(t, account.Streams))
		require.Equal(t, 1, sendLargeWrites(t.Context(), pool, 1, testTimeout))
		require.EqualValues(t, 1, account.GetWaitCount(), "the request did not use its reservation")
		admissiontest.RequireReleased(t, account)
	})
}

func TestCanceledCallEndsItsReservation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		account := admission.NewAccount(admission.MinCapacity)
		pool := (&simulatedLink{}).startPool(t, batchserver.NewHandler(echoValues, account, nil))
		release := admissiontest.FillQueue(t, account.Streams)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := pool.Call(ctx, linkAddress, newPut(make([]byte, largeValueBytes)))
		require.ErrorIs(t, err, router.ErrNotSent)
		release()
		time.Sleep(time.Millisecond)
		require.Zero(t, account.GetHeldBytes())
	})
}

func TestSlowUploadsAndDownloadsAboveTheCapacityComplete(t *testing.T) {
	for name, request := range map[string]*wire.Request{"uploads": newPut(make([]byte, 4<<20)), "downloads": {Operation: wire.Operation_OPERATION_GET}} {
		synctest.Test(t, func(t *testing.T) {
			account := admission.NewAccount(admission.MinCapacity)
			handler := batchserver.NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
				for _, request := range requests {
					respond(&wire.Response{Id: request.Id, Value: make([]byte, 4<<20-len(request.Value))})
				}
			}, account, nil)
			var clients sync.WaitGroup
			for tenantID := range uint64(3) {
				pool := (&simulatedLink{uplinkBytesPerSecond: 1 << 20, downlinkBytesPerSecond: 1 << 20}).startPool(t, handler)
				for range 4 {
					clients.Go(func() {
						request := &wire.Request{Operation: request.Operation, Value: request.Value, TenantId: tenantID + 1, TimeoutMs: 60_000}
						if response, err := pool.Call(t.Context(), linkAddress, request); assert.NoError(t, err, name) {
							assert.NoError(t, response.Err(), name)
						}
					})
				}
			}
			clients.Wait()
			admissiontest.RequireReleased(t, account)
		})
	}
}
