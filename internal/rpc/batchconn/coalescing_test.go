package batchconn

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/internal/wire"
)

func isWriteDelayed(c *connection) bool {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.coalescing.isDelayed
}

func enqueuePuts(t *testing.T, c *connection, count int) {
	for range count {
		_, err := c.enqueueCall(t.Context(), newPut(nil), &call{result: make(chan callResult, 1)})
		require.NoError(t, err)
	}
}

func newConnectionWithSentCalls(t *testing.T, count int) *connection {
	c := newConnection("", Config{})
	enqueuePuts(t, c, count)
	c.takeBatch(nil)
	return c
}

func TestConnectionWithFewCallsDelaysNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConnectionWithSentCalls(t, coalescingDivisor-1)
		enqueuePuts(t, c, 1)
		require.False(t, isWriteDelayed(c))
	})
}

func TestDelayedWriteEndsByCallsResponsesOrTimer(t *testing.T) {
	for name, endDelay := range map[string]func(*testing.T, *connection){
		"calls":     func(t *testing.T, c *connection) { enqueuePuts(t, c, 1) },
		"responses": func(_ *testing.T, c *connection) { c.deliverResponses([]*wire.Response{{Id: 1}}, nil) },
		"timer":     func(*testing.T, *connection) { time.Sleep(maxCoalescingDelay) },
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newConnectionWithSentCalls(t, coalescingDivisor)
			enqueuePuts(t, c, 1)
			require.True(t, isWriteDelayed(c), name)
			endDelay(t, c)
			require.False(t, isWriteDelayed(c), name)
		})
	}
}
