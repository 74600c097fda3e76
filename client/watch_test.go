package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftproof/driftproof/client"
)

const downlinkBytesPerSecond = 150 << 10

type slowDownlink struct{ net.Conn }

func (c slowDownlink) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), 2<<10)])
	time.Sleep(time.Duration(byteCount) * time.Second / downlinkBytesPerSecond)
	return byteCount, err
}

func TestWatchReceivesAPageThatOutlastsTheTimeoutOfItsPoll(t *testing.T) {
	tenant := createTenantWithKeys(t)
	_, err := tenant.Put(t.Context(), []byte("key"), make([]byte, 6*downlinkBytesPerSecond))
	require.NoError(t, err)
	store, err := client.Connect(t.Context(), getEndpoints(), client.WithDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
		return slowDownlink{connection}, err
	}))
	require.NoError(t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for event, err := range store.OpenTenant(tenant.Info()).Watch(ctx, client.WatchQuery{WithInitialScan: true}) {
		if require.NoError(t, err); event.Type == client.EventPut {
			break
		}
	}
}
