package connlimit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCallsBehindBlockedWritesShareOneLimit(t *testing.T) {
	const callBytes, connectionCount = 4 << 10, 100
	limiter := &Limiter{}
	var connections []*Connection
	for range connectionCount {
		connection, callCount := &Connection{limiter: limiter}, 0
		require.True(t, connection.TryChargeUnanswered(2*maxUnansweredBytes), "no write is in progress")
		connection.isWriting.Store(true)
		for connection.TryChargeUnanswered(callBytes) {
			callCount++
		}
		require.GreaterOrEqual(t, callCount, exemptUnansweredBytes/callBytes)
		connections = append(connections, connection)
	}
	require.LessOrEqual(t, limiter.unansweredBytes.Load(), int64(maxUnansweredBytes+connectionCount*exemptUnansweredBytes))
	for _, connection := range connections {
		connection.releaseUnanswered()
	}
	require.Zero(t, limiter.unansweredBytes.Load())
}
