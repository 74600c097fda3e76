package batchconn

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/driftproof/driftproof/internal/kvclient/router"
	"github.com/driftproof/driftproof/internal/rpc/framing"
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

func TestRedialRateAfterHandshakeFailures(t *testing.T) {
	refusal := status.Error(codes.Unauthenticated, "token 1 has been revoked")
	unknownAuthority := &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
	for name, test := range map[string]struct {
		// A nil laterError makes each dial after the first time out.
		firstError, laterError     error
		minDialCount, maxDialCount int64
	}{
		"outdated CA":                        {unknownAuthority, unknownAuthority, 3, 13},
		"timeouts after a refusal":           {refusal, nil, 3, 13},
		"closed connections after a refusal": {refusal, io.EOF, 3, 13},
		"stopped node after a refusal":       {refusal, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}, 59, 61},
		"timeouts without a refusal":         {io.EOF, nil, 25, 31},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var dialCount atomic.Int64
				pool := NewPool(Config{Dialer: framing.Dialer{Connect: func(ctx context.Context, _ string) (net.Conn, error) {
					if dialCount.Add(1) == 1 {
						return nil, test.firstError
					}
					if test.laterError != nil {
						return nil, test.laterError
					}
					<-ctx.Done()
					return nil, ctx.Err()
				}}})
				defer pool.Close()
				var earlierDialCount int64
				for range 2 { // The delay reaches its maximum in the first minute.
					earlierDialCount = dialCount.Load()
					for range 60 {
						_, _ = pool.Call(t.Context(), "node", newPut(nil))
						time.Sleep(time.Second)
					}
				}
				lastMinuteDialCount := dialCount.Load() - earlierDialCount
				require.GreaterOrEqual(t, lastMinuteDialCount, test.minDialCount)
				require.LessOrEqual(t, lastMinuteDialCount, test.maxDialCount)
			})
		})
	}
}

func TestRefusalOfANodesCertificateIsNoResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(Config{Local: echoValues, Dialer: framing.Dialer{Connect: func(context.Context, string) (net.Conn, error) {
			return nil, status.Error(codes.Unauthenticated, "the request has no token")
		}}})
		defer pool.Close()
		_, err := pool.Call(t.Context(), "node", newPut(nil))
		require.ErrorIs(t, err, router.ErrNotSent)
	})
}
