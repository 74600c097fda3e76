package connlimit

import (
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"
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
					limiter.recordHost(host, Unauthenticated)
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

func TestFleetWithAnOutdatedCADelaysNoNewHostAfterARestart(t *testing.T) {
	const hostCount, dialTimeout = 500, 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		limiter := newHandshakeLimiter(1)
		var clients sync.WaitGroup
		t.Cleanup(clients.Wait)
		for index := range hostCount {
			host := netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})
			clients.Go(func() {
				for ; t.Context().Err() == nil; time.Sleep(time.Second) {
					if limiter.awaitTurn(host, t.Context().Done()) == nil {
						limiter.recordFailure(host)
					}
				}
			})
			time.Sleep(time.Millisecond)
		}
		isAdmitted := func(host netip.Addr) bool {
			startedAt := time.Now()
			return limiter.awaitTurn(host, nil) == nil && time.Since(startedAt) < dialTimeout
		}
		require.True(t, isAdmitted(otherHost), "before the limiter has recorded the failures of each host")
		for index := range byte(20) {
			time.Sleep(time.Second)
			require.True(t, isAdmitted(netip.AddrFrom4([4]byte{198, 19, 0, index})), "%d s after the restart", index+1)
		}
		time.Sleep(2 * time.Minute)
		require.True(t, isAdmitted(otherHost), "after the limiter has recorded the failures of each host")
	})
}

func TestAuthenticatedConnectionClearsTheRefusalOfItsHost(t *testing.T) {
	f := startFixture(t, 4)
	refused, accepted := f.acceptConnection(), f.acceptConnection()
	require.NoError(t, refused.AwaitHandshake())
	refused.RecordCredentials()
	require.Contains(t, f.handshakes.hosts, refused.getHost())
	require.Equal(t, Unauthenticated, f.handshakes.hosts[refused.getHost()].class)
	require.NoError(t, accepted.AwaitHandshake())
	require.NoError(t, accepted.BeginRequest(Client, nil))
	accepted.RecordCredentials()
	require.Equal(t, Client, f.handshakes.hosts[refused.getHost()].class)
}

func TestAuthenticatedHostWaitsForNoRoundOfAnotherClass(t *testing.T) {
	for _, test := range []struct{ fleet, caller Class }{{Unauthenticated, Client}, {Unauthenticated, Peer}, {Client, Peer}} {
		synctest.Test(t, func(t *testing.T) {
			limiter := newHandshakeLimiter(1)
			var waiters sync.WaitGroup
			t.Cleanup(waiters.Wait)
			for index := range 1000 {
				host := netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})
				if test.fleet != Unauthenticated {
					limiter.recordHost(host, test.fleet)
				}
				waiters.Go(func() { _ = limiter.awaitTurn(host, t.Context().Done()) })
			}
			limiter.recordHost(otherHost, test.caller)
			synctest.Wait()
			startedAt := time.Now()
			require.NoError(t, limiter.awaitTurn(otherHost, nil))
			require.LessOrEqual(t, time.Since(startedAt), 2*limiter.interval)
		})
	}
}

func TestHandshakeOfAClosedConnectionTakesNoTurn(t *testing.T) {
	f := startFixture(t, 4)
	f.handshakes.admitHourly() // One handshake exceeds the burst.
	dialed, err := net.Dial("tcp", f.listener.Addr().String())
	require.NoError(t, err)
	closed, err := f.listener.Accept()
	require.NoError(t, err)
	require.NoError(t, dialed.Close())
	_, err = closed.Read(make([]byte, 1))
	require.Error(t, err)
	require.ErrorIs(t, FindConnection(closed.LocalAddr()).AwaitHandshake(), net.ErrClosed)
	require.NoError(t, closed.Close())
	require.NoError(t, f.acceptConnection().AwaitHandshake())
}

func TestOnlyConsecutiveFailedHandshakesMakeAHostShareItsTurns(t *testing.T) {
	fail, complete, evict := func(*Connection) {}, (*Connection).EndHandshake, (*Connection).Abort
	authorizeClient := func(c *Connection) { require.NoError(t, c.BeginRequest(Client, nil)) }
	authorizePeer := func(c *Connection) { require.NoError(t, c.BeginRequest(Peer, nil)) }
	type handshakes []func(*Connection)
	for name, test := range map[string]struct {
		handshakes handshakes
		isShared   bool
	}{
		"one failure":                   {handshakes{fail}, false},
		"two failures":                  {handshakes{fail, fail}, true},
		"failures of a former client":   {handshakes{authorizeClient, fail, fail}, true},
		"failures of a peer":            {handshakes{authorizePeer, fail, fail}, false},
		"a probe between failures":      {handshakes{fail, fail, complete, fail}, false},
		"a valid call between failures": {handshakes{fail, fail, authorizeClient, fail}, false},
		"evictions":                     {handshakes{evict, evict}, false},
	} {
		f := startFixture(t, 4)
		var host netip.Addr
		for _, finishHandshake := range test.handshakes {
			connection := f.acceptConnection()
			host = connection.getHost()
			require.NoError(t, connection.AwaitHandshake())
			finishHandshake(connection)
			_, _ = connection.Close(), connection.Close() // A server may close it twice.
		}
		f.handshakes.tokens, f.handshakes.isScheduled = rate.NewLimiter(0, 0), true // The next waiter's queue remains.
		aborted := make(chan struct{})
		close(aborted)
		require.ErrorIs(t, f.handshakes.awaitTurn(host, aborted), errHandshakeRate)
		require.Equal(t, test.isShared, f.handshakes.queues[netip.Addr{}] != nil, name)
	}
}
