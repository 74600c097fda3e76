package batchconn

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/framing"
	"github.com/driftproof/driftproof/internal/wire"
)

func TestRefusedCredentialsSlowTheRedials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		pool := NewPool(Config{Dialer: framing.Dialer{Connect: func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, status.Error(codes.Unauthenticated, "token 1 has been revoked")
		}}})
		defer pool.Close()
		for range 2 { // The delay reaches its maximum in the first minute.
			dialCount.Store(0)
			for range 60 {
				response, err := pool.Call(t.Context(), "node", newPut(nil))
				require.NoError(t, err)
				require.Equal(t, wire.Code_CODE_UNAUTHENTICATED, response.Code)
				time.Sleep(time.Second)
			}
		}
		require.InDelta(t, 8, dialCount.Load(), 5, "dials in the second minute, at intervals of 5 to 15 s")
	})
}
