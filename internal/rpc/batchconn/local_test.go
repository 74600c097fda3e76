package batchconn

import (
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func TestConcurrentLocalCallsGetTheirOwnResponsesInBatches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const address, callerCount, callCount = "local:1", 64, 50
	var batchCount atomic.Int64
	isHeld := make(chan struct{})
	pool := NewPool(Config{LocalAddress: address, Local: func(requests []*wire.Request, respond func(*wire.Response)) {
		if batchCount.Add(1) == 1 {
			close(isHeld)
		} else {
			go echoValues(requests, respond)
		}
	}})
	defer pool.Close()
	startCall(t.Context(), pool, address, newPut(nil)) // It stays unanswered, so that no later call is alone.
	<-isHeld
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := range callCount {
				value := fmt.Appendf(nil, "%d/%d", caller, index)
				if response, err := pool.Call(t.Context(), address, newPut(value)); assert.NoError(t, err) {
					assert.Equal(t, value, response.Value)
				}
			}
		})
	}
	callers.Wait()
	require.Less(t, batchCount.Load(), int64(callerCount*callCount/4))
}

func TestAbortEndsOnlyTheLocalCallsInProgress(t *testing.T) {
	const address = "local:1"
	heldResponses := make(chan func())
	pool := NewPool(Config{LocalAddress: address, Local: func(requests []*wire.Request, respond func(*wire.Response)) {
		if len(requests[0].Value) > 0 {
			echoValues(requests, respond)
		} else {
			heldResponses <- func() { echoValues(requests, respond) }
		}
	}})
	defer pool.Close()
	errs := make(chan error)
	go func() {
		_, err := pool.Call(t.Context(), address, newPut(nil))
		errs <- err
	}()
	respondLate := <-heldResponses
	pool.AbortLocalCalls()
	respondLate()
	require.ErrorIs(t, <-errs, errLocalCallAborted)

	response, err := pool.Call(t.Context(), address, newPut([]byte("later")))
	require.NoError(t, err)
	require.Equal(t, []byte("later"), response.Value)
}
