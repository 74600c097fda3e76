package connlimit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/knownissue"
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
	require.Less(knownissue.ExpectFailure(t), admittedCount, attemptCount, "admitted handshakes")
}
