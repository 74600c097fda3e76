package batchconn

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission/membudget"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const largeValueBytes = 1 << 20

func newLargeGet(id uint64) *wire.Request {
	return &wire.Request{Id: id, Operation: wire.Operation_OPERATION_GET, TenantId: 1, TimeoutMs: uint32(testTimeout.Milliseconds())}
}

// startLargeValuePool serves a large value for each request, and counts them.
func startLargeValuePool(t *testing.T, budget *membudget.Budget) (pool *Pool, address string, executionCount *atomic.Int64) {
	executionCount = &atomic.Int64{}
	pool, address = startPool(t, NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			respond(&wire.Response{Id: request.Id, Value: make([]byte, largeValueBytes)})
			executionCount.Add(1)
		}
	}, budget, nil))
	return pool, address, executionCount
}

func requireAllMemory(t *testing.T, budget *membudget.Budget) {
	require.NoError(t, budget.Acquire(t.Context(), budget.GetCapacity(), testTimeout), "some memory is still held")
}

func TestLargeReadIsRepeatedOnceItHasMemory(t *testing.T) {
	budget := membudget.New(membudget.MinCapacity)
	pool, address, executionCount := startLargeValuePool(t, budget)
	requireAllMemory(t, budget)
	results := startCall(t.Context(), pool, address, newLargeGet(0))
	require.Eventually(t, func() bool { return executionCount.Load() == 1 }, testTimeout, pollInterval)
	budget.Release(budget.GetCapacity())
	require.Len(t, (<-results).response.GetValue(), largeValueBytes)
	require.Eventually(t, func() bool { return executionCount.Load() == 2 }, testTimeout, pollInterval, "the response was sent without memory")
	requireAllMemory(t, budget)
}

func TestOneListOfAStreamExceedsTheBudget(t *testing.T) {
	const requestCount = 10
	countUnsentResponses := func(operation wire.Operation, message wire.Marshaler) int {
		stream := &serverStream{writer: closedWriter{}, budget: membudget.New(membudget.MinCapacity), limits: defaultLimits}
		requireAllMemory(t, stream.budget)
		for id := range uint64(requestCount) {
			stream.submitBatch([]*wire.Request{{Id: id, Operation: operation, Value: wire.Marshal(message)}}, &activeBatch{
				submit: func(_ []*wire.Request, respond func(*wire.Response)) {
					respond(&wire.Response{Id: id, Value: make([]byte, largeValueBytes)})
				},
			})
		}
		stream.mutex.Lock()
		defer stream.mutex.Unlock()
		return stream.unsentBytes / largeValueBytes
	}
	for _, list := range []*wire.ControlRequest{
		{After: 1, Operation: &wire.ControlRequest_ListTenants{ListTenants: &wire.ListTenantsRequest{}}},
		{IsTenantToken: true, Operation: &wire.ControlRequest_ListSnapshots{ListSnapshots: &wire.ListSnapshotsRequest{}}},
		{Operation: &wire.ControlRequest_ListShards{ListShards: &wire.ListShardsRequest{}}},
	} {
		require.Equal(t, 1, countUnsentResponses(wire.Operation_OPERATION_CONTROL, list), list)
	}
	listTokens := &wire.TokenRequest{Operation: &wire.TokenRequest_List{List: &wire.ListTokensRequest{}}}
	require.Equal(t, 1, countUnsentResponses(wire.Operation_OPERATION_TOKEN, listTokens))
	report := &wire.ControlRequest{Operation: &wire.ControlRequest_Report{Report: &wire.NodeReport{}}}
	require.Equal(t, requestCount, countUnsentResponses(wire.Operation_OPERATION_CONTROL, report), "other control requests wait for no memory")
}

func TestLargeRequestWithoutMemoryIsRefusedAndTheStreamContinues(t *testing.T) {
	budget := membudget.New(membudget.MinCapacity)
	pool, address := startPool(t, NewHandler(echoValues, budget, nil))
	requireCode := func(expected wire.Code, valueBytes int) {
		response, err := pool.Call(t.Context(), address, newPut(make([]byte, valueBytes)))
		require.NoError(t, err)
		require.Equal(t, expected, response.Code)
	}
	requireCode(wire.Code_CODE_OK, largeValueBytes)
	requireAllMemory(t, budget)
	requireCode(wire.Code_CODE_OVERLOADED, largeValueBytes)
	requireCode(wire.Code_CODE_OK, 1)
}

func TestStalledReaderLosesItsMemoryToAWaiter(t *testing.T) {
	budget := membudget.New(64 * largeValueBytes)
	_, address, executionCount := startLargeValuePool(t, budget)
	stream, err := framingtest.Open(t.Context(), t, framing.Dialer{}, address, ServiceName)
	require.NoError(t, err)
	batch := &wire.RequestBatch{}
	for id := range uint64(100) {
		batch.Requests = append(batch.Requests, newLargeGet(id))
	}
	stream.SendMessage(t, batch)
	require.Eventually(t, func() bool { return executionCount.Load() >= 100 }, testTimeout, pollInterval)
	require.False(t, budget.TryAcquire(budget.GetCapacity()))
	requireAllMemory(t, budget)
}

// closedWriter sends no response, and ends every wait for capacity.
type closedWriter struct{ streamWriter }

func (closedWriter) ScheduleWrite() {}

func (closedWriter) WriteNow() {}

func (closedWriter) Context() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}

func TestUnsentResponsesStopTheDecodingOfAFrame(t *testing.T) {
	stream := &serverStream{writer: closedWriter{}, budget: newLargeBudget(), limits: defaultLimits}
	frame := bytes.Repeat(wire.Marshal(&wire.RequestBatch{Requests: []*wire.Request{{}}}), 100_000)
	require.NoError(t, stream.submitFrame(frame, membudget.Grant{}, echoValues))
	require.LessOrEqual(t, len(stream.queue), 1024)
}
