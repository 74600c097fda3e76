package transfer

import (
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/tools/localcluster"
)

// delayingConnection acts like a proxy that buffers one write and then loses its client.
type delayingConnection struct {
	net.Conn
	// intercept reports whether it has taken over the delivery of data.
	intercept func(upstream net.Conn, data []byte) bool
	isDelayed atomic.Bool
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	if c.isDelayed.Load() {
		return 0, net.ErrClosed
	} else if !c.intercept(c.Conn, data) {
		return c.Conn.Write(data)
	}
	c.isDelayed.Store(true)
	return len(data), c.SetReadDeadline(time.Now())
}

func (c *delayingConnection) Close() error {
	if c.isDelayed.Load() {
		return nil
	}
	return c.Conn.Close()
}

func TestDelayedAttemptOfAnAnsweredRepeatIsNotApplied(t *testing.T) {
	t.Parallel()
	const key = "delayed-key"
	f := startFixture(t, localcluster.Config{NodeCount: 1, Retention: 5 * time.Second, GCInterval: 100 * time.Millisecond})
	tenant := f.createTenant("acme", key, "old")
	var delaysNextWrite atomic.Bool
	deliveries := make(chan func(), 1)
	intercept := func(upstream net.Conn, data []byte) bool {
		if !bytes.Contains(data, []byte(key)) || !delaysNextWrite.CompareAndSwap(true, false) {
			return false
		}
		buffered := bytes.Clone(data)
		deliveries <- func() {
			_ = upstream.SetWriteDeadline(time.Time{})
			_, _ = upstream.Write(buffered)
			time.Sleep(500 * time.Millisecond)
			_ = upstream.Close()
		}
		return true
	}
	proxied, err := f.connect(client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &delayingConnection{Conn: connection, intercept: intercept}, err
	})).Tenant(t.Context(), "acme")
	require.NoError(t, err)

	first, err := proxied.Delete(t.Context(), []byte(key), client.IdempotencyKey("delete"))
	require.NoError(t, err)
	time.Sleep(3 * time.Second)
	f.put(proxied, "other", "value")
	delaysNextWrite.Store(true)
	repeated, err := proxied.Delete(t.Context(), []byte(key), client.IdempotencyKey("delete"))
	require.NoError(t, err)
	require.Equal(t, first, repeated)
	f.put(tenant, key, "confirmed")
	f.waitForWatermark(tenant, first)
	(<-deliveries)()
	require.Equal(t, "confirmed", f.readTenant(tenant)[key])
}
