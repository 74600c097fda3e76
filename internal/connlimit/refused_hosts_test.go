package connlimit

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFleetWithARevokedTokenDelaysNoOtherHost(t *testing.T) {
	const hostCount, dialTimeout = 1000, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		limiter := newHandshakeLimiter(1)
		var hasValidToken atomic.Bool
		var connectedCount atomic.Int64
		var tasks sync.WaitGroup
		t.Cleanup(tasks.Wait)
		for index := range hostCount {
			host := netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})
			tasks.Go(func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Second) {
					// A waiter outlasts its client's timeout, and its handshake then presents no token.
					result := make(chan error, 1)
					tasks.Go(func() { result <- limiter.awaitTurn(host, nil) })
					select {
					case <-time.After(dialTimeout):
						continue
					case <-result:
					}
					if hasValidToken.Load() {
						limiter.refundTurn()
						connectedCount.Add(1)
						return
					}
					limiter.recordRefusal(host)
				}
			})
			time.Sleep(3 * time.Millisecond)
		}
		time.Sleep(2 * time.Minute)
		for range 20 {
			startedAt := time.Now()
			require.NoError(t, limiter.awaitTurn(otherHost, nil))
			require.Less(t, time.Since(startedAt), dialTimeout/10)
		}
		hasValidToken.Store(true)
		time.Sleep(time.Minute)
		require.EqualValues(t, hostCount, connectedCount.Load())
	})
}

func TestAuthenticatedConnectionClearsTheRefusalOfItsHost(t *testing.T) {
	f := startFixture(t, 4)
	refused, accepted := f.acceptConnection(), f.acceptConnection()
	require.NoError(t, refused.AwaitHandshake())
	refused.RecordRefusedCredentials()
	require.Contains(t, f.handshakes.refusedAt, refused.getHost())
	require.NoError(t, accepted.AwaitHandshake())
	require.NoError(t, accepted.BeginRequest(Client, nil))
	accepted.RecordRefusedCredentials()
	require.Empty(t, f.handshakes.refusedAt)
}
