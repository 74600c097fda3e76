package batchconn

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/rpc/batchwire"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestOversizedRequestClosesNoStream(t *testing.T) {
	// A relay receives this request without an ID in a frame of the largest size, and adds one.
	largest := newPut(make([]byte, wire.MaxMessageBytes))
	largest.Value = largest.Value[(&wire.RequestBatch{Requests: []*wire.Request{largest}}).SizeVT()-wire.MaxMessageBytes:]
	mostSteps := newPut(nil)
	mostSteps.Steps = slices.Repeat([]*wire.TransactionStep{{}}, batchwire.MaxRequestFields-2)
	for name, request := range map[string]*wire.Request{"bytes": largest, "steps": mostSteps} {
		t.Run(name, func(t *testing.T) {
			pool, address := startPool(t, newDefaultHandler(echoValues))
			response, err := pool.Call(t.Context(), address, request)
			require.NoError(t, err)
			require.Equal(t, wire.Code_CODE_TOO_LARGE, response.Code)
		})
	}
}

func TestRequestWithALongKeyUsesTheConnectionForLargeRequests(t *testing.T) {
	pool, address := startPool(t, newDefaultHandler(echoValues))
	request := newPut(nil)
	request.Key = make([]byte, maxBatchBytes)
	require.Eventually(t, func() bool {
		_, err := pool.Call(t.Context(), address, request)
		return err == nil
	}, testTimeout, pollInterval)
	require.Nil(t, (*pool.connections.Load())[connectionKey{address: address}])
}
