package batchserver

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/admission/admissiontest"
	"github.com/driftproof/driftproof/internal/rpc/batchconn"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testTimeout     = 20 * time.Second
	pollInterval    = 2 * time.Millisecond
	largeValueBytes = 1 << 20
)

func newSmallAccount() *admission.Account { return admission.NewAccount(admission.MinCapacity) }

func echoValues(requests []*wire.Request, respond func(*wire.Response)) {
	for _, request := range requests {
		respond(&wire.Response{Id: request.Id, Value: request.Value})
	}
}

func newPut(value []byte) *wire.Request {
	return &wire.Request{Operation: wire.Operation_OPERATION_PUT, Value: value, TimeoutMs: uint32(testTimeout.Milliseconds())}
}

func newGet(id uint64) *wire.Request {
	return &wire.Request{Id: id, Operation: wire.Operation_OPERATION_GET, TenantId: 1, TimeoutMs: uint32(testTimeout.Milliseconds())}
}

func startPool(t testing.TB, handler framing.Handler) (*batchconn.Pool, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	framingtest.Serve(t, listener, batchwire.ServiceName, handler)
	pool := batchconn.NewPool(batchconn.Config{})
	t.Cleanup(pool.Close)
	return pool, listener.Addr().String()
}

// startLargeValuePool serves a large value for each request, and counts them.
func startLargeValuePool(t *testing.T, account *admission.Account) (pool *batchconn.Pool, address string, executionCount *atomic.Int64) {
	executionCount, value := &atomic.Int64{}, make([]byte, largeValueBytes)
	pool, address = startPool(t, NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			executionCount.Add(1)
			respond(&wire.Response{Id: request.Id, Value: value})
		}
	}, account, nil))
	return pool, address, executionCount
}

// closedWriter sends no response, and ends every wait.
type closedWriter struct{ streamWriter }

func (closedWriter) ScheduleWrite() {}

func (closedWriter) OfferWrite() {}

func (closedWriter) WriteNow() {}

func (closedWriter) Context() context.Context { return canceledContext }

var canceledContext = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()

func newUnwrittenStream(t testing.TB, submit batchwire.SubmitFunction) *serverStream {
	stream := newServerStream(closedWriter{}, submit, newSmallAccount(), nil, defaultLimits)
	t.Cleanup(stream.releaseMemory)
	return stream
}

// takeFrames returns all that stream has to send.
func takeFrames(t *testing.T, stream *serverStream) (batches []*wire.ResponseBatch) {
	var data []byte
	for hasMore := true; hasMore; {
		data, hasMore = stream.takeResponses(data)
	}
	for len(data) > 0 {
		batch, end := &wire.ResponseBatch{}, framing.HeaderBytes+int(binary.BigEndian.Uint32(data))
		require.NoError(t, batch.UnmarshalVT(data[framing.HeaderBytes:end]))
		batches, data = append(batches, batch), data[end:]
	}
	return batches
}

func TestSmallRequestsAllocateOnlyForTheirBatch(t *testing.T) {
	const requestCount = 40
	response := &wire.Response{Value: make([]byte, 1<<10)}
	stream := newUnwrittenStream(t, func(requests []*wire.Request, respond func(*wire.Response)) {
		for range requests {
			respond(response)
		}
	})
	requests, buffer := slices.Repeat([]*wire.Request{newGet(1)}, requestCount), make([]byte, 0, batchwire.MaxBatchBytes)
	require.Less(t, testing.AllocsPerRun(100, func() {
		stream.submitBatch(requests, &activeBatch{})
		require.Zero(t, stream.account.GetHeldBytes())
		stream.takeResponses(buffer)
	}), 8.0)
}

func TestResponsesOfEverySizeArriveWhole(t *testing.T) {
	account := newSmallAccount()
	pool, address := startPool(t, NewHandler(echoValues, account, nil))
	value := make([]byte, largeValueBytes)
	_, _ = rand.Read(value) // It never fails.
	for _, boundary := range []int{chunkBytes - responseOverheadBytes, chunkBytes, 2 * chunkBytes, batchwire.MaxBatchBytes, largeValueBytes} {
		for size := boundary - 24; size <= boundary; size++ {
			response, err := pool.Call(t.Context(), address, newPut(value[:size]))
			require.NoError(t, err)
			require.True(t, bytes.Equal(value[:size], response.Value), "a value of %d bytes", size)
		}
	}
	admissiontest.RequireReleased(t, account)
}

func TestTenantsTakeTurnsInChunksOnlyIfTheClientAcceptsThem(t *testing.T) {
	for acceptsChunks, expectedIDs := range map[bool][]uint64{true: {4, 1, 3, 1, 3, 2, 2}, false: {4, 1, 3, 2}} {
		stream := newUnwrittenStream(t, func(requests []*wire.Request, respond func(*wire.Response)) {
			for _, request := range requests {
				respond(&wire.Response{Id: request.Id, Value: make([]byte, request.Limit)})
			}
		})
		stream.outbox.acceptsChunks = acceptsChunks
		requests := []*wire.Request{newGet(1), newGet(2), newGet(3), newGet(4)}
		requests[0].Limit, requests[1].Limit, requests[2].Limit, requests[2].TenantId = 100_000, 100_000, 100_000, 2
		stream.submitBatch(requests, &activeBatch{})
		var ids []uint64
		for _, batch := range takeFrames(t, stream) {
			for _, response := range batch.Responses {
				ids = append(ids, response.Id)
			}
			if batch.Chunk != nil {
				ids = append(ids, batch.Chunk.Id)
			}
		}
		require.Equal(t, expectedIDs, ids)
		require.Zero(t, stream.account.GetHeldBytes())
	}
}

func TestLargeReadIsRepeatedOnceItHasMemory(t *testing.T) {
	listTokens := wire.Marshal(&wire.TokenRequest{Operation: &wire.TokenRequest_List{List: &wire.ListTokensRequest{}}})
	listTenants := wire.Marshal(&wire.ControlRequest{Operation: &wire.ControlRequest_ListTenants{ListTenants: &wire.ListTenantsRequest{}}})
	for _, request := range []*wire.Request{
		newGet(0), {Operation: wire.Operation_OPERATION_TOKEN, Value: listTokens}, {Operation: wire.Operation_OPERATION_CONTROL, Value: listTenants},
	} {
		account := newSmallAccount()
		pool, address, executionCount := startLargeValuePool(t, account)
		release := admissiontest.FillQueue(t, account.Streams)
		go func() {
			defer release()
			for account.GetWaitCount() == 0 && t.Context().Err() == nil {
				time.Sleep(pollInterval)
			}
		}()
		request.TimeoutMs = uint32(testTimeout.Milliseconds())
		response, err := pool.Call(t.Context(), address, request)
		require.NoError(t, err)
		require.Len(t, response.Value, largeValueBytes)
		require.EqualValues(t, 2, executionCount.Load(), "the response was sent without memory")
		admissiontest.RequireReleased(t, account)
	}
}

func TestLargeRequestWithoutMemoryIsRefusedAndTheStreamContinues(t *testing.T) {
	account := newSmallAccount()
	pool, address := startPool(t, NewHandler(echoValues, account, nil))
	admissiontest.FillQueue(t, account.Streams)
	for _, valueBytes := range []int{largeValueBytes, 200_000} {
		put := newPut(make([]byte, valueBytes))
		put.TimeoutMs = 2000
		response, err := pool.Call(t.Context(), address, put)
		require.NoError(t, err)
		require.Equal(t, valueBytes == largeValueBytes, response.Code == wire.Code_CODE_OVERLOADED)
	}
}

// A released client sends its large requests so.
func TestLargeRequestWithoutAReservationWaitsForMemory(t *testing.T) {
	t.Parallel()
	account := newSmallAccount()
	_, address := startPool(t, NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Id: requests[0].Id})
	}, account, nil))
	stream, err := framingtest.Open(t.Context(), t, framing.Dialer{}, address, batchwire.ServiceName)
	require.NoError(t, err)
	release := admissiontest.FillQueue(t, account.Streams)
	for _, expected := range []wire.Code{wire.Code_CODE_OVERLOADED, wire.Code_CODE_OK} {
		put := newPut(make([]byte, largeValueBytes))
		put.Id = 7
		stream.SendMessage(t, &wire.RequestBatch{Requests: []*wire.Request{put}})
		for isAnswered := false; !isAnswered; {
			var batch wire.ResponseBatch
			stream.ReceiveMessage(t, &batch)
			last := batch.Responses[len(batch.Responses)-1]
			if isAnswered = last.Id == put.Id; isAnswered {
				require.Equal(t, expected, last.Code)
			}
		}
		release()
	}
	admissiontest.RequireReleased(t, account)
}

func TestUnusedReservationEndsAtItsTimeout(t *testing.T) {
	account := newSmallAccount()
	pool, address := startPool(t, NewHandler(echoValues, account, nil))
	response, err := pool.Call(t.Context(), address, &wire.Request{Operation: wire.Operation_OPERATION_PING, ReservedBytes: largeValueBytes, TimeoutMs: 2000})
	require.NoError(t, err)
	require.NoError(t, response.Err())
	require.Greater(t, account.GetHeldBytes(), int64(largeValueBytes))
	admissiontest.RequireReleased(t, account)
}

func TestStalledReaderLosesItsMemoryToAWaiter(t *testing.T) {
	t.Parallel()
	account := admission.NewAccount(256 * largeValueBytes)
	_, address, executionCount := startLargeValuePool(t, account)
	stream, err := framingtest.Open(t.Context(), t, framing.Dialer{}, address, batchwire.ServiceName)
	require.NoError(t, err)
	batch := &wire.RequestBatch{}
	for id := range uint64(100) {
		batch.Requests = append(batch.Requests, newGet(id))
	}
	stream.SendMessage(t, batch)
	require.Eventually(t, func() bool { return executionCount.Load() >= 100 }, testTimeout, pollInterval)
	require.Positive(t, account.GetHeldBytes())
	admissiontest.RequireReleased(t, account)
}

func TestUnsentResponsesStopTheDecodingOfAFrame(t *testing.T) {
	stream := newUnwrittenStream(t, echoValues)
	require.NoError(t, stream.submitFrame(bytes.Repeat(wire.Marshal(&wire.RequestBatch{Requests: []*wire.Request{{}}}), 100_000), nil))
	require.LessOrEqual(t, len(stream.outbox.express), 1024)
}

func TestServerShedsRequestsBeyondItsLimit(t *testing.T) {
	var respond func(*wire.Response)
	stream := newUnwrittenStream(t, func(_ []*wire.Request, respondLater func(*wire.Response)) { respond = respondLater })
	stream.limits.activeCount = 1
	for range 2 {
		stream.submitBatch([]*wire.Request{newGet(1), newGet(2)}, &activeBatch{})
		respond(&wire.Response{Id: 1})
		responses := takeFrames(t, stream)[0].Responses
		require.Equal(t, []wire.Code{wire.Code_CODE_OVERLOADED, wire.Code_CODE_OK}, []wire.Code{responses[0].Code, responses[1].Code})
	}
}

func TestServerBoundsUnsentResponsesThatFindNoMemory(t *testing.T) {
	stream := newUnwrittenStream(t, echoValues)
	stream.limits.pauseBytes, stream.limits.dropBytes = largeValueBytes, 5*largeValueBytes/2
	admissiontest.FillQueue(t, stream.account.Streams)
	stream.submitBatch(slices.Repeat([]*wire.Request{newPut(make([]byte, largeValueBytes))}, 10), &activeBatch{size: 1})
	require.Zero(t, stream.activeBytes)
	require.False(t, stream.awaitCapacity(canceledContext))
	counts := map[wire.Code]int{}
	for _, batch := range takeFrames(t, stream) {
		for _, response := range batch.Responses {
			counts[response.Code]++
		}
	}
	require.Equal(t, map[wire.Code]int{wire.Code_CODE_OK: 3, wire.Code_CODE_OUTCOME_UNKNOWN: 7}, counts)
	require.True(t, stream.awaitCapacity(canceledContext))
}

func TestServerRefusesAnOversizedBatch(t *testing.T) {
	_, address := startPool(t, NewHandler(echoValues, newSmallAccount(), nil))
	stream, err := framingtest.Open(t.Context(), t, framing.Dialer{}, address, batchwire.ServiceName)
	require.NoError(t, err)
	large := newPut(make([]byte, batchwire.MaxBatchBytes))
	stream.SendMessage(t, &wire.RequestBatch{Requests: []*wire.Request{large, large, large}})
	frame, err := stream.ReadFrame(nil)
	keepalive := wire.Marshal(&wire.ResponseBatch{Responses: []*wire.Response{{}}})
	for err == nil && len(bytes.ReplaceAll(frame, keepalive, nil)) == 0 { // The server sends keepalives while a frame arrives slowly.
		frame, err = stream.ReadFrame(nil)
	}
	require.ErrorContains(t, err, "a batch of several requests")
}

func TestBatchDecodingLimitsSteps(t *testing.T) {
	for stepCount, isAccepted := range map[int]bool{batchwire.MaxRequestFields: true, batchwire.MaxRequestFields + 1: false} {
		request := &wire.Request{Steps: slices.Repeat([]*wire.TransactionStep{{}}, stepCount)}
		for _, requests := range [][]*wire.Request{{request}, {newPut(nil), request}} {
			data, err := (&wire.RequestBatch{Requests: requests}).MarshalVT()
			require.NoError(t, err)
			_, err = decodeBatch(data)
			require.Equal(t, isAccepted, err == nil, "%d steps", stepCount)
		}
	}
}

func TestLargeReadThatCannotWaitForMemoryIsShed(t *testing.T) {
	account := newSmallAccount()
	pool, address := startPool(t, NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		respond(&wire.Response{Id: requests[0].Id, Value: make([]byte, largeValueBytes)})
	}, account, nil))
	admissiontest.FillQueue(t, account.Streams)
	admissiontest.FillShare(t, account.Small, admission.Owner{TenantID: 7, Class: admission.Overhead})
	response, err := pool.Call(t.Context(), address, &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: 7, Key: []byte("key"), TimeoutMs: 60_000})
	require.NoError(t, err)
	require.True(t, response.IsShed && response.IsLargeRead, response)
	require.Zero(t, account.GetWaitCount(), "the read was shed only after it had waited")
}

func TestGetBehindAWaitingReadCopiesItsValueOnlyOnce(t *testing.T) {
	const getCount = 4
	account := newSmallAccount()
	var copyCount atomic.Int64
	pool, address := startPool(t, NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			switch {
			case string(request.Key) == "small":
				respond(&wire.Response{Id: request.Id, Value: []byte("value")})
			case request.MaxValueBytes != 0 && request.MaxValueBytes < largeValueBytes:
				respond(&wire.Response{Id: request.Id, OmittedValueBytes: largeValueBytes})
			default:
				copyCount.Add(1)
				respond(&wire.Response{Id: request.Id, Value: make([]byte, largeValueBytes)})
			}
		}
	}, account, nil))
	get := func(key string, maxValueBytes uint32) *wire.Response {
		response, err := pool.Call(t.Context(), address, &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: 7, Key: []byte(key), MaxValueBytes: maxValueBytes, TimeoutMs: 60_000})
		assert.NoError(t, err)
		return response
	}
	release := admissiontest.FillQueue(t, account.Streams)
	var gets sync.WaitGroup
	for index := range uint64(getCount) {
		gets.Go(func() {
			assert.Equal(t, largeValueBytes, len(get("large", uint32(index%2*largeValueBytes)).GetValue()))
		})
		require.Eventually(t, func() bool { return account.GetWaitCount() > index }, time.Minute, time.Millisecond)
	}
	require.Equal(t, "value", string(get("small", 0).GetValue()))
	require.EqualValues(t, largeValueBytes, get("large", largeValueBytes-1).GetOmittedValueBytes(), "the caller's own limit still applies")
	release()
	gets.Wait()
	require.EqualValues(t, getCount+1, copyCount.Load(), "only the first get precedes the shortage")
}

// The bounded response has no expiry, and no further memory is free when the value arrives.
func TestRepeatOfABoundedGetFitsItsReservation(t *testing.T) {
	account := newSmallAccount()
	repeats := make(chan func(), 2)
	pool, address := startPool(t, NewHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		switch request := requests[0]; {
		case string(request.Key) == "first":
			respond(&wire.Response{Id: request.Id, Value: make([]byte, largeValueBytes)})
		case request.MaxValueBytes != 0:
			respond(&wire.Response{Id: request.Id, OmittedValueBytes: largeValueBytes})
		default:
			repeats <- func() { respond(&wire.Response{Id: request.Id, Value: make([]byte, largeValueBytes), ExpiresAt: 1}) }
		}
	}, account, nil))
	release := admissiontest.FillQueue(t, account.Streams)
	responses := make(chan *wire.Response, 2)
	for index, key := range []string{"first", "expiring"} {
		go func() {
			response, _ := pool.Call(t.Context(), address, &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: 7, Key: []byte(key), TimeoutMs: 10_000})
			responses <- response
		}()
		require.Eventually(t, func() bool { return account.GetWaitCount() > uint64(index) }, time.Minute, time.Millisecond)
	}
	release()
	require.Len(t, (<-responses).GetValue(), largeValueBytes)
	respond := <-repeats
	admissiontest.FillQueue(t, account.Streams)
	respond()
	require.EqualValues(t, 1, (<-responses).GetExpiresAt())
}
