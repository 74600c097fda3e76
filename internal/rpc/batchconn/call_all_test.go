package batchconn

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/wire"
)

// The first request of each node is never answered. The others must not wait for it.
func TestCallAllFinishesEachCallOnceAndAsItsResultArrives(t *testing.T) {
	const localAddress, callCount, heldCount = "local:1", 100, 2
	echoKeys := func(requests []*wire.Request, respond func(*wire.Response)) {
		for _, request := range requests {
			if key := string(request.Key); key != "0" && key != "1" {
				respond(&wire.Response{Id: request.Id, Value: request.Key})
			}
		}
	}
	address, _ := startServer(t, "127.0.0.1:0", newDefaultHandler(echoKeys))
	pool := NewPool(Config{LocalAddress: localAddress, Local: echoKeys})
	defer pool.Close()
	gets := make([]router.AddressedRequest, callCount)
	for index := range gets {
		request := &wire.Request{Operation: wire.Operation_OPERATION_GET, Key: fmt.Append(nil, index), TimeoutMs: 60_000}
		gets[index] = router.AddressedRequest{Address: []string{address, localAddress}[index%2], Request: request}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	isFinished := map[int]bool{}
	pool.CallAll(ctx, gets, func(index int, response *wire.Response, err error) {
		require.False(t, isFinished[index])
		if isFinished[index] = true; index < heldCount {
			require.ErrorIs(t, err, context.Canceled)
			return
		}
		require.NoError(t, err)
		require.Equal(t, gets[index].Request.Key, response.Value)
		if len(isFinished) == callCount-heldCount {
			cancel()
		}
	})
	require.Len(t, isFinished, callCount)
	for _, used := range *pool.connections.Load() {
		used.mutex.Lock()
		remainingCount := len(used.calls)
		used.mutex.Unlock()
		require.Zero(t, remainingCount)
	}
}

func TestCallAllAfterCloseSendsNothing(t *testing.T) {
	pool, address := startPool(t, newDefaultHandler(echoValues))
	pool.Close()
	var failure error
	pool.CallAll(t.Context(), []router.AddressedRequest{{Address: address, Request: &wire.Request{}}}, func(_ int, _ *wire.Response, err error) { failure = err })
	require.ErrorIs(t, failure, router.ErrNotSent)
	require.ErrorIs(t, failure, router.ErrClosed)
}
