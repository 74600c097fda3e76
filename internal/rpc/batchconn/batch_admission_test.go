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

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/testing/knownissue"
	"github.com/driftproof/driftproof/internal/wire"
)

// newDelayingHandler applies one large write in each writeDuration.
func newDelayingHandler(writeDuration time.Duration) framing.Handler {
	return NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		time.AfterFunc(writeDuration, func() { respond(&wire.Response{Id: requests[0].Id}) })
	}, membudget.New(membudget.MinCapacity), nil)

}

// countAppliedWrites sends a batch of each length from a client of its own, to a node that applies one large write in each writeDuration.
func countAppliedWrites(t *testing.T, writeDuration, timeout time.Duration, batchLengths ...int) []int {
	handler := newDelayingHandler(writeDuration)
	appliedCounts := make([]int, len(batchLengths))
	var clients sync.WaitGroup
	for index, length := range batchLengths {
		pool := (&simulatedLink{}).startPool(t, handler)
		clients.Go(func() {
			appliedCounts[index] = sendLargeWrites(router.WithNewBatchID(t.Context()), pool, length, timeout)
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
		require.Equal(t, []int{4, 4, 0, 0, 0, 0, 0, 0}, countAppliedWrites(t, maxFrameWait/6, wire.DefaultTimeout, 4, 4, 4, 4, 4, 4, 4, 4))
	})
}

func TestBurstOfBatchesCompletesWithinItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchLengths := slices.Repeat([]int{8}, 6)
		require.Equal(t, batchLengths, countAppliedWrites(t, maxFrameWait/6, time.Minute, batchLengths...))
	})
}

func TestBatchQueuesAgainAfterMaxAdmissionFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var admission batchAdmission
		for index := range 3 * maxAdmissionFrames {
			require.Equal(t, 10*time.Second, admission.addFrame(1, time.Minute))
			require.Equal(t, index%maxAdmissionFrames == 0, admission.arrivedAt.Equal(time.Now()), "frame %d", index)
			time.Sleep(time.Millisecond)
		}
	})
}

func TestLongBatchYieldsToAnotherClientOfItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.Equal(t, []int{32, 1}, countAppliedWrites(t, maxFrameWait/20, wire.DefaultTimeout, 32, 1))
	})
}

// One write of each earlier batch takes half of maxFrameWait in all.
func TestSinglePutCompletesBehindABurstOfBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := newDelayingHandler(maxFrameWait / 6)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 3 {
			pool := (&simulatedLink{}).startPool(t, handler)
			clients.Go(func() { assert.Equal(t, 4, sendLargeWrites(router.WithNewBatchID(t.Context()), pool, 4, time.Minute)) })
			time.Sleep(time.Millisecond)
		}
		pool := (&simulatedLink{}).startPool(t, handler)
		require.Equal(knownissue.ExpectFailure(t), 1, sendLargeWrites(t.Context(), pool, 1, time.Minute))
	})
}

// All 16 writes take 4 s.
func TestBurstOfBatchesCompletesWithinTheDefaultTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batchLengths := []int{4, 4, 4, 4}
		require.Equal(knownissue.ExpectFailure(t), batchLengths, countAppliedWrites(t, maxFrameWait/10, wire.DefaultTimeout, batchLengths...))
	})
}

func TestForwardedBatchAsksForNoLongerWaitThanTheDefault(t *testing.T) {
	request := &wire.Request{Id: 1, TenantId: 1, TimeoutMs: 60_000, Value: make([]byte, 1<<20)}
	submitLocally := func([]*wire.Request, func(*wire.Response)) {}
	for expectedMS, config := range map[int64]Config{60_000: {}, wire.DefaultTimeout.Milliseconds(): {Local: submitLocally}} {
		c := &connection{config: config}
		c.appendRequest(router.WithNewBatchID(t.Context()), request)
		require.EqualValues(t, expectedMS, findPrefixField(c.queue[0].data[:requestPrefixBytes], timeoutField))
		var decoded wire.RequestBatch
		require.NoError(t, decoded.UnmarshalVT(c.queue[0].data))
		require.Equal(t, request.TimeoutMs, decoded.Requests[0].TimeoutMs)
	}
}

func TestLargeFrameCountsTowardItsOwnerInsteadOfTheNamedTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, ownerID := membudget.New(membudget.MinCapacity), uint64(1)
		grant, err := budget.AdmitRequest(t.Context(), ownerID, 1<<20, time.Second)
		for ; err == nil; grant, err = budget.AdmitRequest(t.Context(), ownerID, 1<<20, time.Second) {
			t.Cleanup(grant.Release)
		}
		for owner, expected := range map[*uint64]wire.Code{nil: wire.Code_CODE_OK, &ownerID: wire.Code_CODE_OVERLOADED} {
			put := newPut(make([]byte, 1<<20))
			put.TenantId = ownerID + 1
			response, err := (&simulatedLink{}).startPool(t, NewHandler(echoValues, budget, owner)).Call(t.Context(), linkAddress, put)
			require.NoError(t, err)
			require.Equal(t, expected, response.Code)
		}
	})
}
