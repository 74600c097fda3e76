package connlimit

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/testing/knownissue"
)

// connectClient waits as a new connection of owner does, and returns for how long.
func connectClient(t *testing.T, limiter *Limiter, host netip.Addr, owner any) time.Duration {
	startedAt := time.Now()
	assert.NoError(t, limiter.awaitHandshakeTurn(host, nil, ignoreQueue))
	time.Sleep(limiter.attributeHandshake(host, owner))
	return time.Since(startedAt)
}

func TestFleetWithOneTokenIsSlowedAndDelaysNoOtherOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{handshakes: newHandshakeLimiter(1)}
		for range 1000 {
			require.Zero(t, connectClient(t, limiter, floodingHost, "fleet"), "a fleet that starts at once")
		}
		time.Sleep(time.Minute)

		const clientCount, duration = 50, 20 * time.Second
		deadline := time.Now().Add(duration)
		var connectionCount atomic.Int64
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
					connectClient(t, limiter, floodingHost, "fleet")
					connectionCount.Add(1)
				}
			})
		}
		for ; time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			assert.Zero(t, connectClient(t, limiter, floodingHost, "other"))
		}
		clients.Wait()
		require.InDelta(t, (ownerBurst+duration).Seconds()*ownerRateFactor*handshakesPerCore, connectionCount.Load(), 2*clientCount)
	})
}

// startLargeFleet has 1,000 hosts of one owner connect with pauses of 1 s until the test ends, and returns the number of their connections.
func startLargeFleet(t *testing.T, limiter *Limiter) *atomic.Int64 {
	var connectionCount atomic.Int64
	var clients sync.WaitGroup
	for index := range 1000 {
		host := netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})
		clients.Go(func() {
			for time.Sleep(time.Duration(index) * time.Millisecond); t.Context().Err() == nil; time.Sleep(time.Second) {
				if limiter.awaitHandshakeTurn(host, nil, ignoreQueue) == nil {
					connectionCount.Add(1)
					time.Sleep(limiter.attributeHandshake(host, "fleet"))
				}
			}
		})
	}
	t.Cleanup(clients.Wait)
	return &connectionCount
}

func TestLargeFleetDelaysNoPeerOrOtherTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{handshakes: newHandshakeLimiter(1)}
		startLargeFleet(t, limiter)
		for range 10 {
			time.Sleep(time.Second)
			require.Zero(t, connectClient(t, limiter, otherHost, nil), "delay of a peer")
			require.Zero(t, connectClient(t, limiter, otherHost, "other"), "delay of another tenant")
		}
		require.Greater(t, connectClient(t, limiter, otherHost, "fleet"), maxOwnerDelay/2, "delay of the fleet")
	})
}

func TestHandshakesOfALargeFleetAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		connectionCount := startLargeFleet(t, &Limiter{handshakes: newHandshakeLimiter(1)})
		time.Sleep(duration)
		maxCount := int64((ownerBurst+duration)/time.Second) * (ownerRateFactor + 1) * handshakesPerCore
		require.LessOrEqual(t, connectionCount.Load(), maxCount, "handshakes, against the owner's rate plus the anonymous one")
	})
}

func TestOtherOwnerConnectsFromTheHostOfALargeFleet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{handshakes: newHandshakeLimiter(1)}
		var clients sync.WaitGroup
		t.Cleanup(clients.Wait)
		for index := range 1000 {
			clients.Go(func() {
				for time.Sleep(time.Duration(index) * time.Millisecond); t.Context().Err() == nil; time.Sleep(time.Second) {
					if limiter.awaitHandshakeTurn(floodingHost, nil, ignoreQueue) == nil {
						time.Sleep(limiter.attributeHandshake(floodingHost, "fleet"))
					}
				}
			})
		}
		time.Sleep(20 * time.Second)
		// The first connection is like one of the fleet's, so it takes several attempts.
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		for attemptError := errHandshakeRate; attemptError != nil; {
			require.NoError(t, ctx.Err())
			attempt, cancel := context.WithTimeout(ctx, 200*time.Millisecond)
			attemptError = limiter.awaitHandshakeTurn(floodingHost, attempt.Done(), ignoreQueue)
			cancel()
		}
		require.Zero(t, limiter.attributeHandshake(floodingHost, "other"))
		time.Sleep(time.Minute)
		require.Zero(t, connectClient(t, limiter, floodingHost, "other"), "delay at a shared host")
	})
}

func TestFirstRequestWaitsAboveTheRateOfItsOwner(t *testing.T) {
	f := startFixture(t, 4)
	f.handshakes.admitHourly() // One handshake exceeds both bursts.
	// At a shared host, only the first request can wait.
	f.ownerQueues.recordOwner(netip.MustParseAddr("127.0.0.1"), "other")
	for _, minDelay := range []time.Duration{0, maxOwnerDelay, maxOwnerDelay} {
		connection := f.acceptConnection()
		require.NoError(t, connection.AwaitHandshake())
		startedAt := time.Now()
		require.NoError(t, connection.BeginRequest(Client, "token"))
		require.GreaterOrEqual(t, time.Since(startedAt), minDelay)
	}
}

func TestRefusedHostsLeaveTheQueueOfTheirFormerOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{handshakes: newHandshakeLimiter(1)}
		var clients sync.WaitGroup
		for index := range 3000 {
			host := netip.AddrFrom4([4]byte{198, 18, byte(index >> 8), byte(index)})
			limiter.ownerQueues.recordOwner(host, "fleet")
			limiter.handshakes.recordHost(host, Unauthenticated)
			clients.Go(func() {
				for time.Sleep(time.Duration(index) * time.Millisecond); t.Context().Err() == nil; time.Sleep(time.Second) {
					_ = limiter.awaitHandshakeTurn(host, nil, ignoreQueue)
				}
			})
		}
		t.Cleanup(clients.Wait)
		time.Sleep(ownerBurst)
		valid, startedAt := netip.MustParseAddr("192.0.2.1"), time.Now()
		limiter.ownerQueues.recordOwner(valid, "fleet")
		limiter.handshakes.recordHost(valid, Client)
		for range 10 {
			require.NoError(t, limiter.awaitHandshakeTurn(valid, nil, ignoreQueue))
		}
		require.Less(t, time.Since(startedAt), time.Second)
	})
}

func ignoreQueue(*handshakeLimiter) {}

func TestHandshakesOfALargeFleetAtASharedAddressAreLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 20 * time.Second
		limiter, proxy := &Limiter{handshakes: newHandshakeLimiter(1)}, netip.MustParseAddr("192.0.2.1")
		connectClient(t, limiter, proxy, "other")
		var connectionCount atomic.Int64
		var clients sync.WaitGroup
		for index := range 1000 {
			clients.Go(func() {
				end := time.Now().Add(duration)
				for time.Sleep(time.Duration(index) * time.Millisecond); time.Now().Before(end); time.Sleep(time.Second) {
					connectClient(t, limiter, proxy, "fleet")
					connectionCount.Add(1)
				}
			})
		}
		clients.Wait()
		maxCount := int64((ownerBurst+duration)/time.Second) * (ownerRateFactor + 1) * handshakesPerCore
		require.LessOrEqual(knownissue.ExpectFailure(t), connectionCount.Load(), maxCount)
	})
}
