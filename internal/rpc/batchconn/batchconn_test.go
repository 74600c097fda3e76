package batchconn

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/admission"
	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/batchserver"
	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/rpc/framing"
	"github.com/driftproof/driftproof/internal/rpc/framing/framingtest"
	"github.com/driftproof/driftproof/internal/wire"
)

const (
	testTimeout  = 20 * time.Second
	pollInterval = 2 * time.Millisecond
)

func echoValues(requests []*wire.Request, respond func(*wire.Response)) {
	for _, request := range requests {
		respond(&wire.Response{Id: request.Id, Value: request.Value})
	}
}

func newDefaultHandler(submit batchwire.SubmitFunction) framing.Handler {
	return batchserver.NewHandler(submit, admission.NewAccount(4<<30), nil)
}

func startServer(t testing.TB, address string, service framing.Handler) (actualAddress string, stop func()) {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	return listener.Addr().String(), framingtest.Serve(t, listener, batchwire.ServiceName, service)
}

func startPool(t testing.TB, service framing.Handler) (*Pool, string) {
	address, _ := startServer(t, "127.0.0.1:0", service)
	pool := NewPool(Config{})
	t.Cleanup(pool.Close)
	return pool, address
}

func newPut(value []byte) *wire.Request {
	return &wire.Request{Operation: wire.Operation_OPERATION_PUT, Value: value, TimeoutMs: uint32(testTimeout.Milliseconds())}
}

func awaitSuccess(t *testing.T, pool *Pool, address string) {
	require.Eventually(t, func() bool {
		_, err := pool.Call(t.Context(), address, newPut(nil))
		return err == nil
	}, testTimeout, pollInterval)
}

// heldRequest is a request that the test answers itself.
type heldRequest struct {
	request *wire.Request
	respond func(*wire.Response)
}

func holdRequests(held chan<- heldRequest) batchwire.SubmitFunction {
	return func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			held <- heldRequest{request, respond}
		}
	}
}

func startCall(ctx context.Context, pool *Pool, address string, request *wire.Request) <-chan callResult {
	results := make(chan callResult, 1)
	go func() {
		response, err := pool.Call(ctx, address, request)
		results <- callResult{response: response, err: err}
	}()
	return results
}

func TestConcurrentCallsGetTheirOwnResponsesInBatches(t *testing.T) {
	var batchCount atomic.Int64
	pool, address := startPool(t, newDefaultHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		batchCount.Add(1)
		echoValues(requests, respond)
	}))
	const callerCount, callCount = 64, 50
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := range callCount {
				value := bytes.Repeat(fmt.Appendf(nil, "%d/%d;", caller, index), 1+index*index)
				if response, err := pool.Call(t.Context(), address, newPut(value)); assert.NoError(t, err) {
					assert.Equal(t, value, response.Value)
				}
			}
		})
	}
	callers.Wait()
	require.Less(t, batchCount.Load(), int64(callerCount*callCount))
}

func TestCallsBeyondTheQueueLimitWait(t *testing.T) {
	pool, address := startPool(t, newDefaultHandler(echoValues))
	value := make([]byte, maxBatchBytes+1)
	var callers sync.WaitGroup
	for range 3 * maxQueuedBatches {
		callers.Go(func() {
			if response, err := pool.Call(t.Context(), address, newPut(value)); assert.NoError(t, err) {
				assert.Len(t, response.Value, len(value))
			}
		})
	}
	callers.Wait()
}

func TestCallerMayReuseBuffersAfterCancellation(t *testing.T) {
	held := make(chan heldRequest, 1)
	remote, address := startPool(t, newDefaultHandler(holdRequests(held)))
	local := NewPool(Config{LocalAddress: address, Local: holdRequests(held)})
	defer local.Close()
	for _, pool := range []*Pool{remote, local} {
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		value := []byte("original")
		_, err := pool.Call(ctx, address, newPut(value))
		require.ErrorIs(t, err, context.Canceled)
		require.NotErrorIs(t, err, router.ErrNotSent)
		copy(value, "modified")
		require.Equal(t, "original", string((<-held).request.Value))
	}
	require.Empty(t, *local.connections.Load())
}

func TestUnansweredCallExpiresWithoutContextDeadline(t *testing.T) {
	pool, address := startPool(t, newDefaultHandler(holdRequests(make(chan heldRequest, 1))))
	// The timeout exceeds the silence limit, so only answered pings keep the call from failing as silent.
	_, err := pool.Call(context.Background(), address, &wire.Request{Operation: wire.Operation_OPERATION_GET, TimeoutMs: 600})
	require.ErrorIs(t, err, router.ErrExpired)
	require.NotErrorIs(t, err, router.ErrNotSent)
}

func TestRestartedServerIsUnresolvedThenNotSentThenReachable(t *testing.T) {
	held := make(chan heldRequest, 1)
	address, stop := startServer(t, "127.0.0.1:0", newDefaultHandler(holdRequests(held)))
	pool := NewPool(Config{})
	defer pool.Close()
	outstanding := startCall(t.Context(), pool, address, newPut(nil))
	<-held
	stop()
	err := (<-outstanding).err
	require.Error(t, err)
	require.NotErrorIs(t, err, router.ErrNotSent)
	_, err = pool.Call(t.Context(), address, newPut(nil))
	require.ErrorIs(t, err, router.ErrNotSent)
	startServer(t, address, newDefaultHandler(echoValues))
	awaitSuccess(t, pool, address)
}

// gatedSocket passes outgoing bytes through gate, which may block or shorten a write.
type gatedSocket struct {
	net.Conn
	gate func(buffer []byte) []byte
}

func (s gatedSocket) Write(buffer []byte) (int, error) {
	for rest := buffer; len(rest) > 0; {
		count, err := s.Conn.Write(s.gate(rest))
		rest = rest[count:]
		if err != nil {
			return len(buffer) - len(rest), err
		}
	}
	return len(buffer), nil
}

type gatedListener struct {
	net.Listener
	gate func(buffer []byte) []byte
}

func (l gatedListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return gatedSocket{socket, l.gate}, err
}

func startGatedPool(t *testing.T, gate func([]byte) []byte) (*Pool, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	framingtest.Serve(t, gatedListener{listener, gate}, batchwire.ServiceName, newDefaultHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			respond(&wire.Response{Id: request.Id, Value: make([]byte, request.Limit)})
		}
	}))
	pool := NewPool(Config{})
	t.Cleanup(pool.Close)
	awaitSuccess(t, pool, listener.Addr().String())
	return pool, listener.Addr().String()
}

func TestSilentNodeFailsCallsUntilItAnswers(t *testing.T) {
	var pause sync.RWMutex
	pool, address := startGatedPool(t, func(buffer []byte) []byte {
		pause.RLock()
		defer pause.RUnlock()
		return buffer
	})
	pause.Lock()
	_, firstError := pool.Call(t.Context(), address, newPut(nil))
	_, secondError := pool.Call(t.Context(), address, newPut(nil))
	pause.Unlock()
	require.ErrorContains(t, firstError, "no response for")
	require.NotErrorIs(t, firstError, router.ErrNotSent)
	require.ErrorIs(t, secondError, router.ErrNotSent)
	awaitSuccess(t, pool, address)
}

func TestSlowResponseIsNotSilence(t *testing.T) {
	const chunkBytes = 1 << 10
	pool, address := startGatedPool(t, func(buffer []byte) []byte {
		time.Sleep(tickInterval)
		return buffer[:min(len(buffer), chunkBytes)]
	})
	request := newPut(nil)
	request.Limit = 2 * failTicks * chunkBytes
	response, err := pool.Call(t.Context(), address, request)
	require.NoError(t, err)
	require.Len(t, response.Value, int(request.Limit))
}

func TestSlowRoundTripExtendsTheSilenceLimitUntilItEnds(t *testing.T) {
	target := newConnection("node", Config{})
	startHeldCall := func() *call {
		pending := &call{ctx: t.Context(), result: make(chan callResult, 1)}
		_, err := target.enqueueCall(t.Context(), newPut(nil), pending)
		require.NoError(t, err)
		return pending
	}
	answerPing := func(delay time.Duration) {
		require.NotZero(t, target.timedPingID)
		target.timedPingAt = time.Now().Add(-delay)
		target.deliverResponses([]*wire.Response{{Id: target.timedPingID}}, nil)
	}
	pending := startHeldCall()
	_, _ = target.checkCalls(pingTicks)
	answerPing(3 * failTicks * tickInterval)
	for silentTicks := range 4 * failTicks {
		_, _ = target.checkCalls(silentTicks)
	}
	require.Empty(t, pending.result)

	answerPing(-time.Minute) // Below zero, however slowly this test runs.
	_, _ = target.checkCalls(failTicks)
	require.ErrorContains(t, (<-pending.result).err, "no response for")
}

func TestLargeRequestExtendsTheSilenceLimit(t *testing.T) {
	target := newConnection("node", Config{})
	pending := &call{ctx: t.Context(), result: make(chan callResult, 1)}
	_, err := target.enqueueCall(t.Context(), newPut(make([]byte, 10*uploadBytesPerTick)), pending)
	require.NoError(t, err)
	_, _ = target.checkCalls(failTicks + 9)
	require.Empty(t, pending.result)
	_, _ = target.checkCalls(failTicks + 10)
	require.ErrorIs(t, (<-pending.result).err, router.ErrNotSent, "the request never left the queue")
}

func TestServerWithoutKeepalivesGetsTheWholeUploadTime(t *testing.T) {
	target := newConnection("node", Config{})
	target.calls[1] = &call{ctx: t.Context(), size: 4 << 20}
	require.Equal(t, maxUploadTicks, target.countUploadTicks())
	target.setStream(&framing.Stream{})
	require.Equal(t, 4*maxUploadTicks, target.countUploadTicks())
}

func TestCloseFailsOutstandingAndLaterCalls(t *testing.T) {
	held := make(chan heldRequest, 1)
	pool, address := startPool(t, newDefaultHandler(holdRequests(held)))
	outstanding := startCall(t.Context(), pool, address, newPut(nil))
	<-held
	pool.Close()
	err := (<-outstanding).err
	require.ErrorIs(t, err, router.ErrClosed)
	require.NotErrorIs(t, err, router.ErrNotSent)
	_, err = pool.Call(t.Context(), address, newPut(nil))
	require.ErrorIs(t, err, router.ErrClosed)
	require.ErrorIs(t, err, router.ErrNotSent)
}
