package connlimit

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHandshakesOfOneTokenAreLimited(t *testing.T) {
	const attemptCount = 8 * handshakesPerCore
	f := startFixture(t, 4)
	f.handshakes.interval = time.Hour // No turn accrues during the test.
	admittedCount := 0
	for ; admittedCount < attemptCount; admittedCount++ {
		connection := f.acceptConnection()
		if connection.AwaitHandshake() != nil {
			break
		}
		require.NoError(t, connection.BeginRequest(Client, "token"))
		connection.EndRequest()
		require.NoError(t, connection.Close())
	}
	require.Less(t, admittedCount, attemptCount, "admitted handshakes")
}

// connectClient waits as a new connection of owner does, and returns for how long.
func connectClient(t *testing.T, limiter *Limiter, owner any) time.Duration {
	startedAt := time.Now()
	assert.NoError(t, limiter.handshakes.awaitTurn(floodingHost, nil))
	time.Sleep(limiter.attributeHandshake(owner))
	return time.Since(startedAt)
}

func TestFleetWithOneTokenIsSlowedAndDelaysNoOtherOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &Limiter{handshakes: newHandshakeLimiter(1)}
		for range 1000 {
			require.Zero(t, connectClient(t, limiter, "fleet"), "a fleet that starts at once")
		}
		time.Sleep(time.Minute)

		const clientCount, duration = 50, 20 * time.Second
		deadline := time.Now().Add(duration)
		var connectionCount atomic.Int64
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for ; time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
					connectClient(t, limiter, "fleet")
					connectionCount.Add(1)
				}
			})
		}
		for ; time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			assert.Zero(t, connectClient(t, limiter, "other"))
		}
		clients.Wait()
		require.InDelta(t, (ownerBurst+duration).Seconds()*ownerRateFactor*handshakesPerCore, connectionCount.Load(), 2*clientCount)
	})
}
