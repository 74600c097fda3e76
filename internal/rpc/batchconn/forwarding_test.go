package batchconn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

// startCongestedNodePool returns a node's pool that has forwarded gets of tenant 1, whose responses need about 8 s.
func startCongestedNodePool(t *testing.T) *Pool {
	value := make([]byte, 1<<20)
	link := &simulatedLink{downlinkBytesPerSecond: len(value)}
	pool := link.startPool(t, newDefaultHandler(func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			response := &wire.Response{Id: request.Id}
			if string(request.Key) == "large" {
				response.Value = value
			}
			respond(response)
		}
	}))
	pool.config.Local = echoValues
	for range 8 {
		startCall(t.Context(), pool, linkAddress, &wire.Request{Operation: wire.Operation_OPERATION_GET, TenantId: 1, Key: []byte("large"), TimeoutMs: 30_000})
	}
	time.Sleep(time.Second)
	return pool
}

func measureCallDuration(t *testing.T, pool *Pool, request *wire.Request) time.Duration {
	request.TimeoutMs = uint32(testTimeout.Milliseconds())
	start := time.Now()
	response, err := pool.Call(t.Context(), linkAddress, request)
	require.NoError(t, err)
	require.NoError(t, response.Err())
	return time.Since(start)
}

func TestNodeCallsDoNotWaitBehindForwardedGets(t *testing.T) {
	for _, request := range []*wire.Request{
		{Operation: wire.Operation_OPERATION_SCAN},
		{Operation: wire.Operation_OPERATION_TOKEN_SYNC},
		{Operation: wire.Operation_OPERATION_CONTROL},
		{Operation: wire.Operation_OPERATION_DIRECTORY},
		{Operation: wire.Operation_OPERATION_INSPECT_NODE},
		{Operation: wire.Operation_OPERATION_SPLIT, TenantId: 1},
		{Operation: wire.Operation_OPERATION_READ_TIMESTAMP, TenantId: 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			require.Less(t, measureCallDuration(t, startCongestedNodePool(t), request), time.Second, "operation %v", request.Operation)
		})
	}
}

func TestNodePingsOnTheConnectionOfForwardedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := startCongestedNodePool(t)
		measureCallDuration(t, pool, &wire.Request{Operation: wire.Operation_OPERATION_PING})
		require.Len(t, *pool.connections.Load(), 1)
	})
}

func TestForwardedPutDoesNotWaitBehindLargeGetsOfAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		duration := measureCallDuration(t, startCongestedNodePool(t), &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 2})
		require.Less(t, duration, time.Second)
	})
}

func TestForwardedLargePutDoesNotWaitForTheShareOfAnotherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, value := startExhaustedPool(t, 1), make([]byte, 1<<20)
		pool.config.Local = echoValues
		for range 2 {
			startCall(t.Context(), pool, linkAddress, &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 1, Value: value})
		}
		synctest.Wait()
		duration := measureCallDuration(t, pool, &wire.Request{Operation: wire.Operation_OPERATION_PUT, TenantId: 2, Value: value})
		require.Less(t, duration, time.Second)
	})
}
