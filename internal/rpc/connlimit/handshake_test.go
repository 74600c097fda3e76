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

var floodingHost, otherHost = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

// startFlood repeats parallel handshakes of floodingHost until the test ends, and returns the number of admitted ones.
func startFlood(t *testing.T, limiter *handshakeLimiter) *atomic.Int64 {
	var admittedCount atomic.Int64
	var callers sync.WaitGroup
	for range 2 * handshakesPerCore {
		callers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
				if limiter.awaitTurn(floodingHost, t.Context().Done()) == nil {
					admittedCount.Add(1)
				}
			}
		})
	}
	t.Cleanup(callers.Wait)
	return &admittedCount
}

func TestHandshakeFloodIsLimitedAndAdmitsOtherCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newHandshakeLimiter(1)
		admittedCount := startFlood(t, limiter)
		time.Sleep(9 * time.Second)
		require.InDelta(t, 10*handshakesPerCore, admittedCount.Load(), 2)
		for range 20 {
			startedAt := time.Now()
			require.NoError(t, limiter.awaitTurn(otherHost, nil))
			require.LessOrEqual(t, time.Since(startedAt), 2*limiter.interval)
			require.NoError(t, limiter.awaitTurn(floodingHost, nil))
		}
	})
}

func TestOnlyHandshakesWithoutAnAuthenticatedRequestCount(t *testing.T) {
	f := startFixture(t, 4)
	f.handshakes.admitHourly() // One handshake exceeds the burst.
	for range 3 {
		connection := f.acceptConnection()
		require.NoError(t, connection.AwaitHandshake())
		require.NoError(t, connection.BeginRequest(Client, nil))
	}
	probe, aborted := f.acceptConnection(), f.acceptConnection()
	require.NoError(t, probe.AwaitHandshake())
	require.NoError(t, probe.BeginRequest(Unauthenticated, nil))
	aborted.Abort()
	require.ErrorIs(t, aborted.AwaitHandshake(), errHandshakeRate)
}

func TestWaiterForAHandshakeTurnDoesNotDelayANewConnection(t *testing.T) {
	f := startFixture(t, 2)
	f.handshakes.admitHourly()
	f.handshakePeriod = time.Hour
	admitted, waiting := f.acceptConnection(), f.acceptConnection()
	admitted.RecordUse()
	waiting.RecordUse()
	require.NoError(t, admitted.AwaitHandshake())
	var waiter sync.WaitGroup
	t.Cleanup(waiter.Wait)
	waiter.Go(func() {
		for t.Context().Err() == nil && listOpen(waiting)[0] { // A wait ends after maxHandshakeWait.
			_ = waiting.AwaitHandshake()
		}
	})
	next := &Connection{TCPConn: admitted.TCPConn, limiter: f.Limiter}
	require.Eventually(t, func() bool { return f.admitNew(next) == 0 }, 4*maxHandshakeWait, time.Millisecond)
	require.Equal(t, []bool{true, false}, listOpen(admitted, waiting))
}

func (l *handshakeLimiter) admitHourly() {
	l.interval, l.tokens = time.Hour, newTokenBucket(time.Hour, handshakeBurst)
}
